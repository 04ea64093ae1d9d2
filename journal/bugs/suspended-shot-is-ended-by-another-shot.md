# A suspended job ends, because another job with the same command has run from its folder

**Found by.** An independent tester of [the fix that caused it](woken-job-restarts-beside-its-rerun.md). `960cbcf4` restarted such a job.

**How it shows.** A `--join` with restarts is suspended for 40 s. Meanwhile another shot, which differs only in `--env` and `--job-name`, runs from the same folder. The first wakes, does not restart, and exits with 1.

**Cause.** A pulse names its task by the first program's words and the array index. So the other shot outwaits and removes it, which the first takes for a rerun.

**Still open.** No fix was tried. Putting `--env` into the task would cure it, but a true rerun with another variable would then no longer wait. The fix that caused it stays, since two runs that write at once are worse.

**Test.** Expected to fail: `tests/reproductions/suspended-shot-is-ended-by-another-shot`, in `make test-open-bugs`.
