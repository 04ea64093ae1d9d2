// Whether two machines were started for the same job.
//
// In a series of jobs on one port, a machine whose launch has failed goes on to its next, while the
// others still wait at the last. They agree on every option, and would compute nonsense together.
#pragma once

#include "launch/join/join.h"

namespace sluice::launch {

// Compares their programs and arguments. A machine may keep a program in a folder of its own, put a
// wrapper such as gdb before it, and have its own number or host name where the other has its.
bool run_the_same_commands(const Application& one, const Application& other);

}  // namespace sluice::launch
