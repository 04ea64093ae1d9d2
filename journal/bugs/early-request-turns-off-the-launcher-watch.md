# One request for a checkpoint let a job outlive its launcher

**Found by.** An independent tester of [the watch on the launcher](nothing-watches-the-launcher.md).

**How it showed.** The agents got SIGUSR1, and MPICH's `mpiexec` was killed 15 s later. The job ran on, and would have done so beside its rerun.

**Cause.** A signal to every process kills the launcher while the ranks save, so a pending SIGUSR1 or SIGUSR2 excused its death. The agent never took the signal, which so stayed pending for the rest of the job.

**Fix.** The watch takes the signal, and forgets it once it has seen the launcher alive 5 s later.

**Test.** `test_also_after_a_request_for_a_checkpoint_that_the_launcher_outlived` in `tests/launch/under_mpiexec/test_dead_launcher.py`.

**Cost.** A scheduler that signals the launcher over 5 s after the agents now ends the job, with the usual grace.
