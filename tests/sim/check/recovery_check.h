// P3: follows every recovery by true time, from the machines' stops and resumes alone.
#pragma once

#include <optional>
#include <vector>

#include "engine/timeline.h"
#include "protocol/control/recovery_log.h"

namespace sluice::sim {

struct World;

class RecoveryCheck {
 public:
  explicit RecoveryCheck(World& world);

  void on_alert(RankId rank);
  void on_stop(NodeId node);
  void on_resume(NodeId node);
  void on_recovered(RankId rank, NodeId node);
  void on_fault(bool fatal) const;

  // After a job that succeeded.
  void finish(const RecoveryLog& log) const;

  std::size_t count() const { return recoveries_.size(); }

 private:
  enum class Phase : std::uint8_t { kCalm, kAlerting, kStopping, kDraining, kResuming };

  struct Recovery {
    Instant first_stop{};
    Instant last_resume{};
    NodeId stopped = 0;
    NodeId resumed = 0;
    std::optional<Instant> first_rejection;  // of those that it answered
  };

  Phase phase() const;

  World& world_;
  std::vector<Recovery> recoveries_;
  std::vector<std::size_t> stops_;              // by machine
  std::vector<std::uint64_t> sent_at_stop_;     // by machine
  std::vector<std::optional<Instant>> alerts_;  // by rank, while unanswered
  std::uint64_t alert_count_ = 0;
};

}  // namespace sluice::sim
