# A program that stopped on SIGXCPU or SIGUSR2, sent straight to its ranks, lost all copies

**Found by.** An independent tester of the operator's tools.

**How it showed.** It saved and exited with 0, and the next run started from nothing.

**Cause.** The library watched only SIGTERM and SIGUSR1, and the launcher never saw these.

**Fix.** That of [the signal that was forgotten](final-commit-after-sigusr1-deletes-all.md).

**Test.** `test_any_that_the_program_has_heard_keeps_the_copies` in `tests/launch/checkpoints/test_commits.py`.
