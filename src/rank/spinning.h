// How a rank that has a core of its own waits. Waking a thread takes longer than most waits for a
// message do, so it polls first.
#pragma once

#include "base/function_ref.h"
#include "rank/attachment.h"

namespace sluice {

// A thread of the program calls this without the engine's mutex. It polls `has_news` for a short
// while, and calls `sleep` if nothing has come by then. In between it calls `help`, and begins that
// while anew whenever this returns true.
//
// With a rank on every core the agent has none, and needs that of a rank that is waiting. Such a
// rank therefore shows on its board which core it is on, and sleeps if the agent is awake there.
void spin_then_sleep(const Attachment& attachment, FunctionRef<bool()> has_news,
                     FunctionRef<bool()> help, FunctionRef<void()> sleep);

// For a rank that shares its core; see os/yielding.h.
void yield_then_sleep(FunctionRef<bool()> has_news, FunctionRef<void()> sleep);

}  // namespace sluice
