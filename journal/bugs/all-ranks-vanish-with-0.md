# Under another launcher, ranks that all leave by `_exit(0)` hide a failure

**How it showed.** It was found while [a failure behind a pipe](hosted-abort-behind-a-pipe-exits-0.md) was mended. If no rank has a
wrapper, and every one calls `_exit(0)` without `MPI_Finalize`, the job-fatal line is printed, but the launcher exits with 0. So it may if
the program has loaded MPI by `dlopen`, and all ranks call `exit(0)` before they have heard of the failure. Under `srun` it can also happen
if all ranks of a job with wrappers that hide their codes are killed at the same instant.

**Cause.** No code of ours runs in such a rank any more, and the launcher has been told that it is done with PMI.

**Fix.** `MPI_Init` has each loaded file's calls of `_exit` and `_Exit` lead to the library, which corrects the code as it does for `exit` (`rank/hosted/exit_code.h`).
That exports no name, and works after `dlopen`. The handler for `exit` is added by the library's destructor, so it runs after the program's own, however
the library was loaded. Under `srun`, one wrapper is traced from the start of the job, and not only once an agent has heard of a failure. A process of its own does that, and
aborts the job if machine 0's agent dies, which a wrapper could hide too (`launch/hosted/exit_keeper.h`).

**Still open** in two cases.

- Every rank ends with 0 by a way that passes no code of ours: the bare system call, `quick_exit`, `execve` of another program, or `_exit` in a library that was loaded after `MPI_Init`.
  The code is fixed from then on, and `srun` stops listening when its last task has exited. Only a tracer or a seccomp filter sees such a call in time. The first would lock debuggers out of the rank. The second
  cannot be taken off again, and would keep the rank's children from running `sudo` or a container.
- Under `srun`, all ranks are killed at once behind wrappers that hide their codes, and machine 0's wrapper cannot be traced, as where Yama's `ptrace_scope` forbids it, or exits from another thread than its first.
  Without tracing, the only way to keep it from exiting is to stop it beforehand, and a sound job may need it to run. Nor is anybody left to abort a job in which every process of ours has been killed.

**What failed on the way.** At first `strace -f` as a wrapper was traced too, and it and the agent then waited for each other. Our own tracer is now left alone.

The agent could keep its connection in every job. But MPICH's `mpiexec` would then kill the survivors whenever an agent and its first rank are gone, and `srun` would gain nothing.
Three other ways were tried under MPICH's `mpiexec`, with a small client that finalizes PMI, exits with 0, and leaves a child behind as a rank leaves its agent. An abort on the same
connection fails, since the launcher has closed it. SIGTERM to the launcher's proxy leaves the exit code at 0. SIGKILL gives 255, with a failed assertion of the launcher's. But a machine
cannot know whether ranks elsewhere give a proper code, which that would replace, and Slurm's daemon is not ours to kill.

**Test.** `test_ranks_that_exit_with_0_cannot_hide_a_failure` and the two after it in `tests/launch/hosted.py`, under all four launchers, and those in `tests/launch/test_slurm_keeper.py`.
`test_ranks_that_all_vanish_with_0_cannot_hide_a_failure` in `tests/launch/test_hydra_ending.py` makes the bare system call, and is expected to fail.

**Cost.** Under `srun`, a job with wrappers has one more process, `sluice-keeper`. One wrapper of the job stops at each of its own system calls until `MPI_Finalize`, and no debugger can attach to it. Its children, and so the ranks, are not traced.
A shell that waits for its program makes no calls. Open MPI's `mpirun` now kills the job at once after an early `_exit(0)`, as it does after `exit(0)`.

**Review.** From before the fix. The case of `_exit(0)` was only read, and its test was run with the rest of its suite. The case under `srun` is the rule in a job of one rank. Behind `sh -c './prog; true'` such a job
exited with 0 in 6 of 6 runs after SIGKILL, as it did at `1c29f27`, and in 5 of 6 after SIGPIPE. With a second rank that survived, it exited with 137 in 5 of 5.
