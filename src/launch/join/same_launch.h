// Whether two machines were started for the same job.
//
// In a series of jobs on one port, a machine whose launch has failed goes on to its next, while the
// others still wait at the last. They agree on every option, and would compute nonsense together.
#pragma once

#include "launch/join/join.h"

namespace sluice::launch {

// What to make of a word in which each machine has its own number, as in "disk0" and "disk3".
enum class OwnNumber { kIsAlike, kDiffers };

// Compares their programs and arguments. A machine may keep a program in a folder of its own, put a
// wrapper such as gdb before it, and have its own number or host name where the other has its.
bool run_the_same_commands(const Application& one, const Application& other,
                           OwnNumber own_number = OwnNumber::kIsAlike);

// Leaves out the words that `wrapped` has before those of `model`, whose commands it runs.
Application without_wrappers(Application wrapped, const Application& model);

}  // namespace sluice::launch
