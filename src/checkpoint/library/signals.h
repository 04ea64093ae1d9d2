// SIGUSR1 and SIGTERM ask for a checkpoint. A handler of the program's own is still called.
#pragma once

#include <cstdint>

namespace sluice::checkpoint {

// It is repeated at each vote, since the program may have set its handlers meanwhile.
void catch_signals();
void release_signals();

bool has_had_sigusr1();
void forget_sigusr1();
// Whether a handler of the program's has run for a signal that is used to stop jobs.
bool has_program_heard_a_signal();
// By a handler or by sigwait(). Otherwise it cannot be stopping because of that signal.
bool can_program_hear(int signal);
bool has_had_sigterm();
// A scheduler has said by SIGUSR2 that it is about to end the job.
bool has_had_last_warning();
// The program has no handler, so that without us it would be dead.
bool owes_death();
[[noreturn]] void die_of_sigterm();

}  // namespace sluice::checkpoint
