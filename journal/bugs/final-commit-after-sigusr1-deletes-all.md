# A program that saved once more after SIGUSR1 had all its checkpoints deleted

**Found by.** An independent tester of the checkpoints.

**How it showed.** The program stopped early on SIGUSR1, committed twice and exited with 0. The next run started from nothing.

**Cause.** A signal was forgotten after two checkpoints, on the guess that such a job had gone on.

**Fix.** The guess is deleted. The copies stay, with a line, if a handler of the program's has ever run for SIGUSR1, SIGUSR2, SIGTERM, SIGINT, SIGHUP, SIGQUIT or SIGXCPU, or if the launcher has passed on a signal that the program blocks. SIGALRM is left out, since timers use it.

**Test.** `test_any_that_the_program_has_heard_keeps_the_copies` in `tests/launch/checkpoints/test_commits.py`.
