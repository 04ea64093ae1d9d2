# The checkpoint library's handlers swallowed the program's signals

**Found by.** An independent tester of the changes to the commit.

**How it showed.** A handler that was replaced for a while and put back, left by `siglongjmp`, or ran on several threads at once, missed signals. The release had that for SIGTERM and SIGUSR1, and [a fix](final-commit-after-sigusr1-deletes-all.md) spread it to five more.

**Cause.** One handler of ours remembered one action for each signal, and kept a flag against calling itself.

**Fix.** Each action of the program's gets its own handler of ours, out of 32, and needs no flag. Beyond those a handler is left alone, and the job counts as stopped.

**Test.** `test_the_programs_handlers_miss_none` in `tests/launch/checkpoints/test_commits.py`.
