# Under another launcher, ranks that all leave by `_exit(0)` hide a failure

**Found by.** A developer who was mending another bug (7944561f). An independent tester of the launcher found further cases.

**How it showed.** It was found while [a failure behind a pipe](hosted-abort-behind-a-pipe-exits-0.md) was mended. If no rank has a
wrapper, and every one calls `_exit(0)` without `MPI_Finalize`, the job-fatal line is printed, but the launcher exits with 0. So it may if
the program has loaded MPI by `dlopen`, and all ranks call `exit(0)` before they have heard of the failure. Under `srun` it can also happen
if all ranks of a job with wrappers that hide their codes are killed at the same instant.

**Cause.** No code of ours runs in such a rank any more, and the launcher has been told that it is done with PMI.

**Fix.** `MPI_Init` has each loaded file's calls of `_exit` and `_Exit` lead to the library, which corrects the code as it does for `exit` (`rank/hosted/exit_code.h`).
That exports no name, and works after `dlopen`. For files that are loaded later, it changes the two names' entries in the C library's table of symbols (`os/redefinition.h`), in that process's memory alone.
The handler for `exit` is added by the library's destructor, so it runs after the program's own, however the library was loaded. That for `quick_exit` cannot be sure to run last, and so
[its correction can be taken back](early-quick-exit-handler-is-skipped.md).

**Still open** in two cases.

- Every rank ends with 0 by a way that passes no code of ours. Those are the bare system call and `execve` of another program. So is `_exit` in a late library if a preloaded one or a sanitizer
  has its own, which may not pass through ours, or if the system forbids the change to the table. So is any exit through a second copy of the C library, which `dlmopen` brings.
  The code is fixed from then on, and `srun` stops listening when its last task has exited. Only a tracer or a seccomp filter sees a bare call in time. The first would lock debuggers out of the rank. The second
  cannot be taken off again, and would keep the rank's children from running `sudo` or a container.
- Under `srun`, all ranks are killed at once behind wrappers that hide their codes, as when a job's only rank crashes, and the wrappers exit before an agent has heard of it. Or all agents are killed, so that nobody is left to abort the job.
  A wrapper can be kept from exiting in time only by tracing or stopping it while the job is sound.

**What failed on the way.** A process named `sluice-keeper` traced one wrapper from the start, and aborted the job if machine 0's agent died. That closed most of the second case, but both of its versions [hung or failed sound jobs](traced-wrapper-fails-sound-job.md), so it was taken out.
At first `strace -f` as a wrapper was traced too, and it and the agent then waited for each other. Our own tracer is now left alone.

Three other ways to reach a late library were thought through and not built. Exporting `_exit` would put us in place of the C library in every program, and would miss one that loads MPI by `dlopen`. Standing in for `dlopen`
would change where it searches, which depends on its caller. A thread of ours that looked for new files would need the loader's lock, which a constructor may hold.

The agent could keep its connection in every job. But MPICH's `mpiexec` would then kill the survivors whenever an agent and its first rank are gone, and `srun` would gain nothing.
Three other ways were tried under MPICH's `mpiexec`, with a small client that finalizes PMI, exits with 0, and leaves a child behind as a rank leaves its agent. An abort on the same
connection fails, since the launcher has closed it. SIGTERM to the launcher's proxy leaves the exit code at 0. SIGKILL gives 255, with a failed assertion of the launcher's. But a machine
cannot know whether ranks elsewhere give a proper code, which that would replace, and Slurm's daemon is not ours to kill.

**Test.** `test_ranks_that_exit_with_0_cannot_hide_a_failure` and the four after it in `tests/launch/hosted.py`, under all four launchers.
`test_ranks_that_all_vanish_with_0_cannot_hide_a_failure` in `tests/launch/under_mpiexec/test_hydra_ending.py` makes the bare system call, and is expected to fail. So are the first four tests in `tests/launch/under_slurm/test_slurm_wrappers.py`, which show the second case.

**Cost.** Open MPI's `mpirun` now kills the job at once after an early `_exit(0)`, as it does after `exit(0)`. After `MPI_Init` under another launcher, `dlsym` gives a function of ours for `_exit` and `_Exit`, and
`dladdr` finds no name for the C library's own.

**Review.** From before the fix. The case of `_exit(0)` was only read, and its test was run with the rest of its suite. The case under `srun` is the rule in a job of one rank. Behind `sh -c './prog; true'` such a job
exited with 0 in 6 of 6 runs after SIGKILL, as it did at `1c29f27`, and in 5 of 6 after SIGPIPE. With a second rank that survived, it exited with 137 in 5 of 5.

**Review of the fix.** Thirteen sound wrappers ran under `srun` beside `1c29f27`. `gdb`, `strace`, `perf stat`, `timeout`, an `exec` and a short suspension of every process did no harm. But tracing from the start
[hung, failed or slowed others](traced-wrapper-fails-sound-job.md), and the reviewer narrowed it. Setuid wrappers and long runs were not tried. `_exit(0)` stayed 0 in children of `fork`, `vfork`, `clone`, `daemon`, `posix_spawn`, `system`, `popen` and Python's `multiprocessing`,
and after `MPI_Finalize` in a signal handler or a thread, with three ways of linking. A [preloaded `_exit`](preloaded-exit-calls-itself.md) crashed. The reviewer added `quick_exit`.

Another reviewer tried that under MPICH's `mpiexec`. It gave 0 after `MPI_Finalize`, with that call in a handler, and in a forked child. Without that call it gave 1 for 0 and 256, also from a second thread, and 5 for 5.
But it [skips a handler that is older than ours](early-quick-exit-handler-is-skipped.md). That reviewer also took the keeper out.

**Review of the change to the C library's table.** Under MPICH's `mpiexec`, a late plugin left by `_exit`, `_Exit`, `quick_exit` and a stored pointer, after its children of `fork`, `vfork` and `system` had left with their own codes.
That was repeated after `dlclose` of our library, with `RTLD_DEEPBIND`, `dlmopen`, `LD_BIND_NOT`, two threads that loaded and unloaded a library during `MPI_Init`, `PR_SET_MDWE`, a sealed C library, a preloaded `_exit` that looks up the next one,
no PIE, ASan and TSan. A sound job gave its own code every time, and it gave 0 under valgrind, `gdb` and `strace`. Without `MPI_Finalize` the 0 stayed only in the cases that are open above, to which the reviewer added `dlmopen`.
The other launchers were left to the tests. mpi4py was not at hand.

**Closed by a rule.** The agent now keeps its connection in every job. Our fear that `mpiexec` would then kill survivors did not come true in any test. What is left under `srun` is a status that the tasks themselves drop,
and is a line in the limits.

We had hoped to delete the standing in for `_exit` and the tracing of a wrapper along with that. These are the launcher's exit codes with both taken out, the same in each of five runs, with Slurm 22.05:

| | MPICH's `mpiexec` | Open MPI's `mpirun` | `srun --mpi=pmi2` | `srun --mpi=pmix` |
|---|---|---|---|---|
| all ranks of two machines call `_exit(0)` | 1 | 1 | **0** | **0** |
| `MPI_Abort` behind `\| tee log`, on two machines | 7 | 1 | not run to its end | **0** |

Both fail the job as they should while that code is there, and the second is an ordinary command line. So both stay, for the sake of `srun`.

**Reopened, and mended for lost agents.** A line in the limits does not end a false success. An independent tester of the launcher showed that `srun` exits with 0 when all agents are killed behind `| cat`.
A wrapped rank that gives up its agent now runs `sluice guard` (`launch/hosted/wrapper_guard.h`). That traces the wrapper, lets it run all of its commands, and kills it where it would exit with 0. If it cannot be traced, the wrapper of the machine's first rank is stopped instead.
An abort through PMI by the rank was turned down, since it kills the other machines' survivors in their grace. The cost is a copy of the environment in each wrapped rank under `srun`, because the watchdog must not use the heap.
The first three tests of `tests/launch/under_slurm/test_slurm_hidden_losses.py` show it.

**Open** under `srun`, for the reasons above: all ranks are killed and their wrappers exit before an agent has had a turn, or all ranks leave by a bare system call. The attempt that failed is the tracer from the start. The next two tests of that file are expected to fail.

**The first of those [is mended](wrapped-crash-exits-0-under-srun.md).** Open are the bare system call in ranks without a wrapper, and the death of all agents along with all ranks.
