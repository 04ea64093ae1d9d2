# Under another launcher, a rank that was lost before `MPI_Init` was noticed late

**Found by.** The history does not say. The developers first recorded it in 4bcaa52c.

**How it showed.** A rank was stopped or killed just before `MPI_Init`. The others waited for 60 s, and were told that it might be slow.

**Cause.** Only ranks that had reached `MPI_Init` watched, each its own host, and they missed a rank that had ended before their first look.

**Fix.** The library starts a sentinel as it is loaded (`launch/hosted/sentinel.cpp`), which watches that one program and aborts the job
through the launcher. Ranks that wait also compare their host's living tasks with the number that the launcher has given them. A program that calls `exit` tells its sentinel the code,
which before Linux 6.15 cannot be read once the parent has collected it.

**Still open.** If no rank of its host has reached `MPI_Init`, these losses are noticed only after `SLUICE_JOIN_TIMEOUT`, unless the launcher
ends the job for them:

- A task stops or ends before it has loaded the library. No code of ours has run on that host, and PMI cannot ask after a rank.
- The program exits with 0, or its wrapper hides its error or runs on. It looks like a tool that was never going to call `MPI_Init`.
- Under `srun`, the host's last task dies, or under PMIx a wrapped program does. Slurm stops listening when the last task has gone.
- Before Linux 6.15, the program crashes or calls `_exit`, or has a wrapper, and the parent collects that process before the sentinel has read how it ended.

No fix is possible for the first two from within the job. All that another host can see is that PMI's barrier has not opened, and it sees just that while a healthy rank
reads its input before `MPI_Init`. Any limit that gives the error within 30 s therefore [ends such a job](slow-rank-kills-hosted-job.md).

The third could be narrowed if a program that calls `exit` with an error stayed until the job had been aborted. That was rejected unbuilt, since it would harm the commonest case, in which every rank finds the same bad argument:
`srun` would kill the ranks that have yet to exit, and give 137 instead of the program's own code. For the fourth, a crash could be told only by handlers for its signals, which would get in the way of the program's own.

A `sluice-pmix` that alone is stopped, and a host whose `/proc` hides the launcher, are not watched either.

**Test.** `Arriving` in `tests/launch/hosted.py`, and `tests/launch/under_mpiexec/test_hydra_arrival.py`. There, `test_even_if_it_is_collected_before_its_sentinel_looks` takes the place of an older kernel.
Expected to fail, in `tests/launch/under_mpiexec/test_hydra_open_bugs.py`:
`test_a_rank_that_ends_before_its_program_is_loaded_ends_the_job`.

**Cost.** One more process for each rank until `MPI_Init` returns. If a task's program has the library and fails without calling `MPI_Init`,
the whole job ends, as it does under `sluice run`.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Healthy jobs with a rank that was 13
or 14 s late ran below PID namespaces, `timeout`, `setsid`, `strace`, `gdb` and nested launchers. So did jobs with closed standard streams,
low limits, `LD_PRELOAD` and a Python process pool. Two false alarms were found: [living tasks counted as
ended](live-task-counted-as-ended.md), and [a sentinel that outlived an `execv`](sentinel-outlives-exec.md). The stated cost is real: of
independent tasks that have the library and never call `MPI_Init`, one that exits with 1 now has the others killed.

**Review of the telling of the code.** It was read, and its test was run. Programs that unloaded the library by `dlclose` or had forked children exited with their own codes. No older kernel was tried.

**The wait.** One machine without the program's mount kept all others idle for 30 minutes. The wait is now 5 minutes, and the recipe for `srun` has `--kill-on-bad-exit`, which ends such a job at once.
