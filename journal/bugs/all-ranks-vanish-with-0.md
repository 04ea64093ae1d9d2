# Under another launcher, ranks that all leave by `_exit(0)` hide a failure

**How it showed.** It was found while [a failure behind a pipe](hosted-abort-behind-a-pipe-exits-0.md) was mended. If no rank has a
wrapper, and every one calls `_exit(0)` without `MPI_Finalize`, the job-fatal line is printed, but the launcher exits with 0. So it may if
the program has loaded MPI by `dlopen`, and all ranks call `exit(0)` before they have heard of the failure. Under `srun` it can also happen
if all ranks of a job with wrappers that hide their codes are killed at the same instant.

**Cause.** No code of ours runs in such a rank any more, and the launcher has been told that it is done with PMI.

**Still open.** The agent could keep its connection in every job. But MPICH's `mpiexec` would then kill the survivors whenever an agent
and its first rank are gone, and `srun` stops listening when its last task has exited.

Three other ways were tried under MPICH's `mpiexec`, with a small client that finalizes PMI, exits with 0, and leaves a child behind as a rank leaves its agent. An abort on the same
connection fails, since the launcher has closed it. SIGTERM to the launcher's proxy leaves the exit code at 0. SIGKILL gives 255, with a failed assertion of the launcher's. But a machine
cannot know whether ranks elsewhere give a proper code, which that would replace, and Slurm's daemon is not ours to kill. The library could also define `_exit` itself. But it exports
nothing that may clash with a program's names, and that would miss a program that loads it by `dlopen`, such as Python with its `os._exit`.

**Test.** `test_ranks_that_all_vanish_with_0_cannot_hide_a_failure` in `tests/launch/test_hydra_ending.py`, which is expected to fail. So is `test_a_wrapper_cannot_hide_the_crash_of_the_only_rank` in `tests/launch/test_slurm_ending.py`.

**Review.** The case of `_exit(0)` was only read, and its test was run with the rest of its suite. The case under `srun` is the rule in a job of one rank. Behind `sh -c './prog; true'` such a job
exited with 0 in 6 of 6 runs after SIGKILL, as it did at `1c29f27`, and in 5 of 6 after SIGPIPE. With a second rank that survived, it exited with 137 in 5 of 5.
