# Under another launcher, a failed job could exit with 0

**How it showed.** With each rank started as `./prog | tee log`, `MPI_Abort(7)` made `mpiexec.mpich`, `mpirun.openmpi` and `srun` exit
with 0. So did a job whose ranks all exited with 0 after their errors, or without `MPI_Finalize`.

**Cause.** Every rank finalized PMI in `MPI_Init`, so the exit codes of its own children were all that the launcher learnt.

**Fix.** A rank's `exit(0)` becomes 1 in a failed job, or without `MPI_Finalize` (`rank/hosted/exit_code.h`). If a machine's first rank
has a wrapper, the agent keeps its connection, and aborts through it unless a task is known to have failed
(`launch/hosted/exit_guard.h`). An abort kills everything, so it waits for the end of the grace, and first lets filters see the end of their input.

**Test.** `Ending` in `tests/launch/hosted.py`, under all four launchers.

**Cost.** A failed job with wrappers may last until its grace is over. Before Linux 6.15 that can be so even if the wrappers pass the
code on, since the agent cannot read it. Under `srun` one wrapper on each machine is [kept from exiting with 0](srun-wrapper-never-finishes.md)
meanwhile. Commands of a wrapper that outlast the grace are killed. Under PMIx one `sluice-pmix` stays on each such machine.

**What failed on the way.** Ranks without a wrapper that all leave by `_exit(0)` still hid a failure: see
[all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Under all four launchers, healthy
jobs kept their exit codes below pipes, `timeout` and a wrapper that runs on for 13 s, and with `MPI_Finalize` in a Python exit handler. An
abort behind `2>&1 | sort` failed the job and lost no output. A wrapper's commands after a failure are now killed when the grace is over,
and under `srun` they [did not run at all](srun-wrapper-never-finishes.md).
