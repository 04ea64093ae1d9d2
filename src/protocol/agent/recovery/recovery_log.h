// Machine 0's account of every recovery, in memory that does not grow with the run.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/agent/base/top_ranks.h"
#include "protocol/agent/recovery/fence.h"

namespace sluice {

inline constexpr Duration kRecoveryBudget = std::chrono::milliseconds(100);

// Two roots' decisions that are no further apart count as made at once. Timing a recovery asks
// again until a round trip is as short.
inline constexpr Duration kSimultaneous = std::chrono::milliseconds(10);

// The longest single delay that any machine measured during a recovery.
struct Stall {
  enum class Kind : std::int32_t {
    kNone,
    kTimer,   // the machine's own timer fired this late
    kLink,    // its report or stop got out, or an alert or the resume got in, this much too late
    kDrain,   // its data reached a neighbour this long after that one had stopped
    kAlert,   // its alert took this long to reach a root, by whose fault is not known
    kCutOff,  // it is a root, and waited this long on the smaller side of a cut
  };
  Kind kind = Kind::kNone;
  NodeId node = 0;
  Duration length{};

  void keep_weightier(const Stall& other);
  bool is_plausible() const {
    return length >= Duration{} && length < std::chrono::hours(24 * 365);
  }
};

struct RecoveryRecord {
  Duration began{};  // since the job started, by machine 0's clock
  // The phases, whose sum is never less than the true time.
  Duration alert{};   // from the first rejection until a root stopped
  Duration drain{};   // until a root decided to resume
  Duration resume{};  // until the last machine had resumed, other than those excused as frozen
  Duration waking{};  // until those had resumed too; this counts only towards the strict time
  RankId first_rank = 0;
  NodeId last_machine = 0;          // to resume, of those not excused
  Duration last_machine_stall{};    // how late its own timer was at the worst
  Duration last_machine_silence{};  // for how much of the recovery it heard nothing on any link
  std::int64_t machines_excused = 0;
  Stall stall;
  // The fence of the first decision to resume. There are two only if the roots decided differently,
  // and it is not known which was first.
  std::vector<Fence> decisions;

  Fence fence() const { return union_of(decisions); }
  Duration total() const { return alert + drain + resume; }
  Duration strict_total() const { return total() + waking; }
};

struct TimeFigures {
  std::uint64_t over_budget = 0;
  Duration p50{};
  Duration p99{};
  Duration longest{};
};

struct RecoveryFigures {
  std::uint64_t count = 0;
  TimeFigures time;
  TimeFigures strict_time;
  Duration quiesced{};
  // Recoveries that have ended but have no time yet, because some machine has not confirmed them.
  // They are not in `count`, but their fences are in the figures below.
  std::uint64_t unconfirmed = 0;
  std::uint64_t machines_fenced = 0;  // summed over recoveries
  std::uint64_t links_fenced = 0;
  // Those two fall when a decision turns out to have been the later one. These never do.
  std::uint64_t peak_machines_fenced = 0;
  std::uint64_t peak_links_fenced = 0;
  std::uint64_t largest_fence = 0;  // the most machines and links that one root left out at once
  TopRanks most_fenced;             // machines, in the place of ranks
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
  NodeId awaited = -1;  // a machine that has yet to acknowledge its packets
  Duration age{};
};

// Any number of times, in fixed memory.
class TimeHistogram {
 public:
  void add(Duration time);
  // Rounded up by at most 1%.
  Duration percentile(double fraction) const;
  TimeFigures figures() const {
    return {over_budget_, percentile(0.50), percentile(0.99), longest_};
  }

 private:
  std::uint64_t count_ = 0;
  std::uint64_t over_budget_ = 0;
  Duration longest_{};
  std::vector<std::uint64_t> buckets_;
};

class RecoveryLog {
 public:
  static constexpr std::size_t kKept = 1024;

  // A recovery's fence is known when it ends, and its times only later. Epochs count from 1.
  // If the roots' fences differ, the first root's comes first.
  void add_fence(std::uint64_t epoch, const Fence& fence);
  // The job went on at the earlier decision, so it has waited for whatever only the later one
  // names.
  void add(RecoveryRecord record, std::optional<std::size_t> earlier_root = {});

  std::uint64_t count() const { return count_; }
  const std::deque<RecoveryRecord>& latest() const { return latest_; }
  // Those over the budget; past kKept of them, the longest.
  const std::vector<RecoveryRecord>& slow() const { return slow_; }

  RecoveryFigures figures() const;
  RecoveryAccount account() const { return {figures(), {latest_.begin(), latest_.end()}, slow_}; }

 private:
  void keep_only(std::size_t root, std::vector<Fence>& decisions);

  std::uint64_t count_ = 0;
  TimeHistogram times_;
  TimeHistogram strict_times_;
  Duration quiesced_{};
  Duration quiesced_until_ = Duration::min();   // since the job started
  std::deque<std::vector<Fence>> unconfirmed_;  // the decisions of the epochs after `count_`
  std::map<NodeId, std::uint64_t> times_fenced_;
  std::uint64_t machines_fenced_ = 0;
  std::uint64_t links_fenced_ = 0;
  std::uint64_t peak_machines_fenced_ = 0;
  std::uint64_t peak_links_fenced_ = 0;
  std::uint64_t largest_fence_ = 0;
  std::deque<RecoveryRecord> latest_;
  std::vector<RecoveryRecord> slow_;
};

}  // namespace sluice
