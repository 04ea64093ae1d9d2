# No restart followed a shutdown that the program answered with MPI_Abort on another host, or under `--join`

**Found by.** An independent tester of the fix of [abort-in-a-shutdown-is-not-restarted](abort-in-a-shutdown-is-not-restarted.md), which was incomplete.

**How it showed.** One host's ranks got SIGTERM, all ranks agreed to save, and rank 0 on a sound host called `MPI_Abort`. The job exited with that code, and its spare was not used.
Under `--join` it did so whichever rank aborted, and after `exit(3)` too.

**Cause.** Only the machine that had declared the failure waited for a SIGTERM of its own. Under `--join`, a keeper told the others at once that the job was over, which cannot be taken back.

**Fix.** A program's own failure is final only if no host turns out to be shutting down within 2 s. Every machine whose ranks may have obeyed SIGTERM now waits for that.
Under `--join`, each keeper holds the news back for that time, and one that is shutting down tells of that instead.

[One case remains](early-abort-hides-a-shutdown-under-join.md), without `--restarts`.

**Test.** `tests/launch/signals/test_aborts_in_a_shutdown.py`.

**Cost.** With `--join --restarts`, a job that its program fails ends about 2 s later.
