# Under `mpiexec` or `--no-mpi`, a very short program of another MPI behind `env -i` can run as separate jobs and exit with 0

**Found by.** An independent tester of the launcher.

**How it showed.** Two ranks of 256 each printed a sum of 1, in 4 of 4 jobs.

**Cause.** Nothing of ours is in such a process. We look for it in `/proc`, less often the more ranks there are. An MPI that asks for neither PMI nor
PMIx would go unseen too. None is known: conda-forge's Open MPI 5.0.11 and MVAPICH 4.1 were each tried once, and refused. Intel's and Cray's were not
tried.

**Still open.** Where ranks may exit without `MPI_Init`, the looks may now take half of the launcher's time, and not a twentieth. That narrows the gap
and cannot close it: even with a look every 5 ms, the program is missed if the launcher does not run meanwhile. Refusing any command that names such a
program would refuse `mpiexec ldd ./program`, and miss a wrapper script.

A prototype then did without looks. It had the kernel log every library that a descendant maps, by an inherited `perf_event_open` with 64 KiB for each processor. That found the program although nobody looked
while it ran. But 300 other commands before it filled the log, and it was missed again; failing on a full log would fail sound scripts. It also added a fifth to the processor time of 1,000 short commands on 32 processors,
and many hosts forbid that call to ordinary users. So it only moves the gap, at a cost to every job under `mpiexec`, and was not taken.

**Test.** `test_a_program_that_runs_alone_between_two_looks_is_no_success_under_mpiexec` in `tests/launch/output/test_unseen_processes.py` is expected
to fail.

**Cost.** Up to half a processor on a host with hundreds of ranks, until they have called `MPI_Init`.
