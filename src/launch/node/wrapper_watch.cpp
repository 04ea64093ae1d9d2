#include "launch/node/wrapper_watch.h"

#include <unistd.h>

#include <algorithm>

#include "os/clock.h"
#include "os/process_state.h"
#include "os/process_tree.h"

namespace sluice::launch {
namespace {

// With the default limit, a stop is then fatal after 10.5 to 11 s.
constexpr Duration kInterval = 2 * kHeartbeatInterval;
// With thousands of ranks, looking takes about one part in this many of the agent's time.
constexpr int kShareOfTime = 20;
constexpr Duration kLongestInterval = std::chrono::seconds(4);

}  // namespace

std::optional<RankId> WrapperWatch::find_stopped(const std::unordered_map<pid_t, RankId>& ranks) {
  const Time began = os::now();
  if (began < next_look_) return std::nullopt;
  std::optional<RankId> found;
  std::map<pid_t, Stop> stops;
  for (const auto& [wrapper, rank] : ranks) {
    for (const pid_t program : os::stopped_programs_under(wrapper)) {
      const std::optional<std::string> switches = os::switches_if_stopped(program);
      // A /proc from another PID namespace would show us strangers.
      if (!switches || os::state_of(wrapper).parent != getpid()) continue;
      const auto earlier = stops_.find(program);
      const bool has_lasted = earlier != stops_.end() && earlier->second.switches == *switches;
      const Stop& stop = stops[program] = has_lasted ? earlier->second : Stop{*switches, os::now()};
      if (began - stop.since > limit_.chosen + kHeartbeatInterval) found = rank;
    }
  }
  stops_ = std::move(stops);
  const Time now = os::now();
  next_look_ = now + std::clamp(kShareOfTime * (now - began), kInterval, kLongestInterval);
  return found;
}

}  // namespace sluice::launch
