// All that a keeper reports to the job's Controller.
//
// It is state and not a series of events. So a controller that takes over in the middle of an
// attempt needs only the latest account of each keeper, and an account may be heard many times.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/common/stop_requests.h"
#include "protocol/job/copies.h"
#include "protocol/job/outcome.h"

namespace sluice {

// One attempt on one machine. Nothing is taken back, and nothing changes after the outcome.
struct RanksAccount {
  std::int32_t attempt = -1;
  std::optional<JobFailure> failure;
  std::optional<Outcome> outcome;  // once no process is left

  std::optional<StopRequests> own_stop;  // if the agent knows of any
  NodeId hearsay = -1;                   // a machine that has told the agents of its SIGTERM
  StopRequests pooled_stops;             // those of all machines, if the ranks have finished
  bool were_interrupted = false;         // by a signal to end the job, while they ran

  // Of SIGUSR1 and SIGUSR2; see kept_signals.h.
  std::int32_t signals_obeyed = 0;  // how many of the controller's the keeper has passed on
  std::set<int> unheeded_signals;   // some rank could not act on these
  std::set<int> ignored_signals;    // kept for ranks that only ignore them
  std::set<int> heeded_signals;     // kept, and then some rank was ready
};

// Why a keeper takes part in no further attempt.
enum class Leave : std::uint8_t {
  kNone,
  kDrained,
  kSignalled,           // its host may be shutting down
  kSignalledOnPurpose,  // as by a scheduler; on all machines, that is the user's stop
};

// `sluice drain` or `sluice stop`, typed on the keeper's host.
struct Wish {
  bool is_a_stop() const { return number != 0 && drained_host.empty(); }

  std::int64_t number = 0;                        // 0 for none
  std::string drained_host;                       // empty for a stop
  std::vector<std::string> hosts_next_in_line{};  // whose drains wait behind this one
};
struct WishAnswer {
  bool operator==(const WishAnswer&) const = default;

  std::int64_t number = 0;
  std::string refusal;       // empty if it is granted
  std::string why_it_waits;  // unless this is empty, the true answer comes later
};

struct Account {
  RanksAccount ranks;  // of its latest attempt
  Leave leave = Leave::kNone;
  // It has been started afresh, and has proven that no process is left of the keeper that had its
  // seat, nor of that one's ranks.
  bool is_predecessor_gone = false;
  bool awaits_exit_code = false;     // the final one, to remove its checkpoints if that is 0
  bool has_commit_to_share = false;  // if the job is stopped now
  Copies copies;
  Wish wish;
  // On the keeper's clock: when it last had SIGUSR1 and SIGUSR2 itself, and when it wrote this.
  std::map<int, std::int64_t> signalled_at_ns;
  std::int64_t written_at_ns = 0;
};

}  // namespace sluice
