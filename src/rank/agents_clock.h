// A rank and its agent compare heartbeats and other times through shared memory, so a rank in
// another time namespace must go by its agent's clock.
#pragma once

#include "rank/attachment.h"

namespace sluice {

// The value for os::clock_lead. It is exact if both can read /proc. Otherwise it is measured, and
// errs a little so that the rank's times are never in the agent's future, which would mean damage.
Duration lead_over_agents_clock(const Attachment& attachment);

}  // namespace sluice
