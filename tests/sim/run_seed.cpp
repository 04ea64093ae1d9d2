#include "run_seed.h"

#include "base/check.h"
#include "engine/violation.h"
#include "world/world.h"

namespace sluice::sim {

SeedResult run_seed(std::uint64_t seed, bool tracing) {
  World world(seed, tracing);
  SeedResult result;
  try {
    world.run();
  } catch (const Violation& violation) {
    result.violation = violation.what();
  } catch (const ProtocolViolation& violation) {
    result.violation = fmt::format("an honest peer was accused: {}", violation.what());
  }
  result.digest = world.timeline.digest();
  result.events = world.timeline.events_run();
  result.messages = world.plan.messages.size();
  result.recoveries = world.recoveries.count();
  return result;
}

}  // namespace sluice::sim
