# Under another launcher, a failure before `MPI_Init` left the last job's report

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The ranks exited with 1 before `MPI_Init`, and `SLUICE_REPORT` still held the earlier job's `"exit_code": 0`.

**Cause.** Machine 0's agent removes the earlier report, and `MPI_Init` starts that agent.

**Fix.** A sentinel that sees the start fail removes a report that tells of success. It cannot do so as it starts, since a tool that has the library may run after the job's program.

**Still open** if no sentinel judges the failure. A script may fail before it starts its program, and then none of our code runs. A wrapper may also forgive its program or outlive it by a second, and under PMIx no wrapped
program is judged. Such a program looks just like a tool that fails after the job, whose report must stay.

**Test.** `test_a_failure_before_mpi_init_leaves_no_earlier_report_of_success` in `tests/launch/hosted.py`. The test after it is expected to fail.

**Cost.** None.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. Under srun with PMI and PMIx, and MPICH's mpiexec, the reviewer tried an exit and a crash behind four kinds of wrapper, and a script
that fails first. Without a wrapper the earlier report always went. It stayed in the cases that the reviewer has added as still open. Open MPI's mpirun was left to the test.
