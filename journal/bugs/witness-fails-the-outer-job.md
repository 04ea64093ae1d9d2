# A sound job under `mpiexec` failed the `sluice run` around it

**Found by.** The developer of the restore. **Caused by a fix:** [the rule](../zero-means-finished.md).

**How it showed.** The outer job exited with 1, since a process that its rank had left was killed by SIGKILL.

**Cause.** That was the witness of SIGTERM, which the kernel killed along with its agent.

**Fix.** The agent collects it at `MPI_Finalize`. After a failure it exits with 0.

**Test.** `test_a_job_under_mpiexec_leaves_nothing_that_fails_the_script_around_it` in `tests/launch/signals/test_no_false_success.py`, and `launch.nested`, which was seen to fail.
