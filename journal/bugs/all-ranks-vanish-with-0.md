# Under another launcher, ranks that all leave by `_exit(0)` hide a failure

**How it showed.** It was found while [a failure behind a pipe](hosted-abort-behind-a-pipe-exits-0.md) was mended. If no rank has a
wrapper, and every one calls `_exit(0)` without `MPI_Finalize`, the job-fatal line is printed, but the launcher exits with 0. So it may if
the program has loaded MPI by `dlopen`, and all ranks call `exit(0)` before they have heard of the failure. Under `srun` it can also happen
if all ranks of a job with wrappers that hide their codes are killed at the same instant.

**Cause.** No code of ours runs in such a rank any more, and the launcher has been told that it is done with PMI.

**Still open.** The agent could keep its connection in every job. But MPICH's `mpiexec` would then kill the survivors whenever an agent
and its first rank are gone, and `srun` stops listening when its last task has exited.

**Test.** `test_ranks_that_all_vanish_with_0_cannot_hide_a_failure` in `tests/launch/test_hydra_ending.py`, which is expected to fail.

**Review.** Only read. Its test was run with the rest of its suite.
