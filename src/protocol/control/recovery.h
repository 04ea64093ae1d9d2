// The global recovery: alert up the tree, stop down, drained up, resume down, resumed up.
//
// The drain is confirmed by counting. A stopped machine sends no more packets, so once all have
// reported, the network is empty exactly when the job has received as many as it has sent. A
// machine that receives more after reporting reports again.
#pragma once

#include <optional>
#include <vector>

#include "protocol/control/recovery_log.h"
#include "protocol/control/tree.h"

namespace sluice {

class Recovery {
 public:
  // The machine that is being stopped and resumed.
  class Traffic {
   public:
    virtual ~Traffic() = default;
    virtual void set_stopped(bool stopped) = 0;
    virtual std::uint64_t sent_minus_received() const = 0;  // modulo 2^64
    virtual void on_recovered(RankId rank) = 0;
  };

  Recovery(const Tree& tree, NodeId self, std::uint64_t first_epoch, LinkSet& links,
           Traffic& traffic, Time now);

  void on_overflow(RankId rank, Time rejected_at);
  void on_record(NodeId from, RecordKind kind, ConstBytes body, Time now);
  void on_data(NodeId via, Time now) {
    if (phase_ == Phase::kStopped) note({Stall::Kind::kDrain, via, now - stopped_at_});
  }

  void advance(Time now);
  Time deadline() const { return just_resumed_ ? resumed_at_ : tick_; }

  bool is_idle() const { return phase_ == Phase::kRunning && !alert_due_; }
  // From an overflow here, or the stop, until the resume.
  bool wants_quiet() const { return phase_ == Phase::kStopped || !overflows_.empty(); }
  const RecoveryLog& log() const { return log_; }
  RecoveryProgress progress(Time now) const;

 private:
  enum class Phase : std::uint8_t { kRunning, kStopped, kResuming };

  struct EpochBody {
    std::uint64_t epoch = 0;
  };
  struct DrainedBody {
    std::uint64_t epoch = 0;
    std::uint64_t balance = 0;  // sent minus received, in the subtree
    Duration spent{};           // since the stop arrived
  };
  // Times travel as differences on one clock, and the time in transit is always counted in.
  struct ResumedBody {
    std::uint64_t epoch = 0;
    Duration lead{};        // no rejection in the subtree came longer than this before the stop
    Duration standstill{};  // from that stop to the resume
    Duration age{};         // the subtree's last machine resumed at least this long ago
    Duration spent{};       // since the resume arrived
    Stall stall;
    std::int64_t first_rank = 0;
  };
  struct Overflow {
    RankId rank = 0;
    Time rejected_at{};
  };

  void stop(Time now);
  void on_drained(NodeId child, const DrainedBody& report, Time now);
  void report_drain(Time now);
  void resume(Time now);
  void on_resumed(NodeId child, const ResumedBody& report, Time now);
  Time sent_by(std::size_t child, const ResumedBody& report, Time now) const;
  Duration lead_of(const ResumedBody& report) const;
  void finish(Time now);
  void tell_children(RecordKind kind);
  void note_lead(Duration lead, RankId rank);
  void note(const Stall& stall);

  const Tree& tree_;
  NodeId self_;
  RecordWriter writer_;
  Traffic& traffic_;
  Time job_started_;
  RecoveryLog log_;

  Phase phase_ = Phase::kRunning;
  std::uint64_t epoch_;
  std::vector<Overflow> overflows_;  // of this machine's ranks, not yet recovered
  bool alert_due_ = false;
  bool alert_sent_ = false;

  std::vector<std::optional<std::uint64_t>> child_balances_;
  std::vector<Time> child_stopped_by_;
  std::optional<std::uint64_t> reported_balance_;
  std::size_t children_awaited_ = 0;
  Time stopped_at_{};
  Time resumed_at_{};
  bool just_resumed_ = false;
  Time all_resumed_by_{};
  Time tick_ = kNever;
  Duration lead_{};
  RankId first_rank_ = 0;
  Stall stall_;
};

}  // namespace sluice
