// Whether two machines were started for the same job.
//
// In a series of jobs on one port, a machine whose launch has failed goes on to its next, while the
// others still wait at the last. They agree on every option, and would compute nonsense together.
#pragma once

#include "launch/join/join.h"

namespace sluice::launch {

// Compares their programs and arguments word for word. Any difference, even a folder, a machine's
// own number or what seems a wrapper in front, is also how the jobs of some series differ.
bool run_the_same_commands(const Application& one, const Application& other);

}  // namespace sluice::launch
