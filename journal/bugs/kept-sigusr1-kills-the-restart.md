# A kept SIGUSR1 killed the next attempt if its handler came late

**Found by.** An independent tester of the fixes to restarts. Keeping signals for the next attempt caused it; `bed7af62` dropped the signal, and finished.

**How it showed.** A program loaded its model for 4 s after `MPI_Init`, and then set its handler. A checkpoint was requested while a rank was stopped. The next attempt died of SIGUSR1 after 2 s, and the job exited with 138.

**Cause.** A program in `sigwait` shows no handler, so 2 s after the start a kept signal went to every program, ready or not.

**Fix.** A kept signal goes to a program only once that catches it, or has blocked or awaited it at two looks in a row. Until every program has had it, it stays kept, also for a further attempt.
The same holds for a signal that came before the first attempt's `MPI_Init`. The blocked mask alone was not enough, since the kernel unblocks a signal for the length of `sigwait`.

**Test.** `LateHandlers` in `tests/launch/restarts/test_kept_signals.py`.

**Cost.** A program that never takes the signal no longer dies of an early one, and its entry in `/proc` is read once a second.
