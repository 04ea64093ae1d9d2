// Under another launcher, gives a program the grace to write its checkpoint although the signal
// that asked for it has killed its filter.
//
// Nobody tells us of that signal, as `sluice run` does (rank/lost_filter.h), and the filter may as
// well have died of a full disk. So for a program that handles such signals, SIGPIPE from its own
// output is only put off. The first write after the grace kills it, and if it exits with 0 before
// that, it gets the code that SIGPIPE would have given (exit_code.h).
#pragma once

#include "base/types.h"

namespace sluice {

// A program's own choice for SIGPIPE is left alone.
void put_off_death_by_dead_filter(Duration grace);
void stop_putting_off_death_by_dead_filter();  // unless that has begun
// Whether it has. A wrapper may hide the exit code, so the agent must be told.
bool has_printed_to_a_dead_filter();

}  // namespace sluice
