#include "rank/agents_clock.h"

#include <thread>

#include "os/time_namespace.h"

namespace sluice {
namespace {

using Clock = std::chrono::steady_clock;

// The agent read its clock for a heartbeat before we see it. So each heartbeat gives an upper bound
// for the lead, and the freshest of several gives a close one.
Duration measure_lead(const Attachment& attachment) {
  constexpr int kHeartbeats = 10;
  constexpr Duration kShortestNap = std::chrono::microseconds(50);
  constexpr Duration kLongestNap = std::chrono::milliseconds(10);
  // An agent that is silent for so long is for the watchdog to report.
  const Duration patience = attachment.facts().job.silence_limit.with_slack();
  Duration lead = Duration::max();
  Time last_heartbeat = kNever;
  Time last_change = Clock::now();
  for (int seen = 0; seen < kHeartbeats;) {
    const Time heartbeat = attachment.agent().heartbeat.load();
    const Time now = Clock::now();
    lead = std::min(lead, now - heartbeat);
    if (std::exchange(last_heartbeat, heartbeat) != heartbeat) {
      ++seen;
      last_change = now;
    }
    if (now - last_change > patience) break;
    attachment.wake_agent();
    std::this_thread::sleep_for(std::clamp(now - last_change, kShortestNap, kLongestNap));
  }
  return lead;
}

}  // namespace

Duration lead_over_agents_clock(const Attachment& attachment) {
  const std::optional<Duration> own = os::time_namespace_offset();
  const std::optional<Duration> agents = attachment.facts().clock_offset;
  return own && agents ? *own - *agents : measure_lead(attachment);
}

}  // namespace sluice
