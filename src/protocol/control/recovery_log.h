// The root's account of every recovery, in memory that does not grow with the run.
#pragma once

#include <deque>
#include <vector>

#include "base/types.h"

namespace sluice {

inline constexpr Duration kRecoveryBudget = std::chrono::milliseconds(100);

// The longest single delay that any machine measured during a recovery.
struct Stall {
  enum class Kind : std::int32_t {
    kNone,
    kTimer,  // the machine's own timer fired this late
    kLink,   // its parent in the tree waited this long for it, beyond the time it accounts for
    kDrain,  // its data reached a neighbour this long after that one had stopped
  };
  Kind kind = Kind::kNone;
  NodeId node = 0;
  Duration length{};
};

struct RecoveryRecord {
  Duration began{};  // since the job started, by the root's clock
  // The phases, whose sum is never less than the true time.
  Duration alert{};   // first rejection until the root sent the stop
  Duration drain{};   // until the root knew that the network was empty
  Duration resume{};  // until the last machine had resumed
  RankId first_rank = 0;
  std::int32_t unused = 0;
  Stall stall;

  Duration total() const { return alert + drain + resume; }
};

struct RecoveryFigures {
  std::uint64_t count = 0;
  std::uint64_t over_budget = 0;
  Duration p50{};
  Duration p99{};
  Duration longest{};
  Duration quiesced{};
};

// What a report shows of the log.
struct RecoveryAccount {
  RecoveryFigures figures;
  std::vector<RecoveryRecord> latest;
  std::vector<RecoveryRecord> slow;
};

// One machine's view of a recovery that has not ended.
struct RecoveryProgress {
  std::int32_t is_under_way = 0;
  NodeId awaited_child = 0;  // the first that has yet to report, or 0
  Duration age{};
};

class RecoveryLog {
 public:
  static constexpr std::size_t kKept = 1024;

  void add(const RecoveryRecord& record);

  std::uint64_t count() const { return count_; }
  std::uint64_t over_budget() const { return over_budget_; }
  Duration longest() const { return longest_; }
  Duration quiesced() const { return quiesced_; }
  // Over all recoveries, rounded up by at most 1%.
  Duration percentile(double fraction) const;

  const std::deque<RecoveryRecord>& latest() const { return latest_; }
  // Those over the budget; past kKept of them, the longest.
  const std::vector<RecoveryRecord>& slow() const { return slow_; }

  RecoveryFigures figures() const;
  RecoveryAccount account() const { return {figures(), {latest_.begin(), latest_.end()}, slow_}; }

 private:
  std::uint64_t count_ = 0;
  std::uint64_t over_budget_ = 0;
  Duration longest_{};
  Duration quiesced_{};
  std::vector<std::uint64_t> histogram_;
  std::deque<RecoveryRecord> latest_;
  std::vector<RecoveryRecord> slow_;
};

}  // namespace sluice
