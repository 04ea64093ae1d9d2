// Who has asked an attempt's ranks to stop.
//
// A program answers SIGTERM with a checkpoint and exit code 0, whoever has sent it. So ranks that
// were asked to stop have not finished, whatever they exit with. Who has asked decides only whether
// the job is restarted, and it is the user's stop only with evidence of that.
#pragma once

#include "base/types.h"

namespace sluice {

// A scheduler signals one node after another, and a shutdown one process after another.
inline constexpr Duration kSignalSpread = std::chrono::seconds(2);

enum class Asker : std::uint8_t { kNobody, kMachine, kUser, kTimeLimit };

// It travels between agents as its bytes.
struct StopRequests {
  void merge(const StopRequests& other) {
    by_user |= other.by_user;
    by_time_limit |= other.by_time_limit;
    has_met_ranks |= other.has_met_ranks;
    signalled_hosts += other.signalled_hosts;
    if (machine < 0) machine = other.machine;
  }

  // Only a user or a scheduler signals all of a job's hosts.
  Asker asker(std::uint32_t all_hosts) const {
    if (by_time_limit != 0) return Asker::kTimeLimit;
    if (by_user != 0 || signalled_hosts >= all_hosts) return Asker::kUser;
    return machine >= 0 ? Asker::kMachine : Asker::kNobody;
  }

  bool operator==(const StopRequests&) const = default;

  std::uint16_t by_user = 0;  // 1 for a signal to the command that the user typed
  std::uint16_t by_time_limit = 0;
  std::uint32_t signalled_hosts = 0;  // on which SIGTERM went to our other processes too
  NodeId machine = -1;                // one on which SIGTERM may have reached running ranks
  std::uint32_t has_met_ranks = 0;    // 1 if some request certainly has
};

}  // namespace sluice
