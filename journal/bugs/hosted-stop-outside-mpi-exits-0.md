# Under `mpiexec`, a job that is stopped outside MPI can exit with 0

**Found by.** An independent tester of [the rule](../zero-means-finished.md).

**How it shows.** `mpiexec` gets SIGTERM before `MPI_Init` or after `MPI_Finalize`. The program's handler has it give up and return 0, and so does the job.

**Cause.** Under another launcher Sluice has an agent only between those two calls.

**Fixed after `MPI_Finalize`, as far as ranks can.** That call wraps the program's handler, and a rank that then has the signal exits with 143. A handler that is installed later, and `sigwait`, are not seen.
But MPICH's `mpiexec` often drops that code once another rank has left: it gave 0 in 9 of 12 runs. It does so without Sluice too. For two shell scripts, of which one had ended and the other was killed by the signal, it gave 0 in 7 of 12.
Between the two calls it gave 143 in 24 of 24.

**Still open before `MPI_Init`.** No code of ours runs between the loading of the library and that call, and the program installs its handler in between. A witness that is forked as the library loads could see a signal to the group. That was not tried, since it would give a child to every process that links MPI.

**Test.** `test_sigterm_to_mpiexec_after_finalize_is_no_success` in `tests/launch/signals/test_outside_mpi.py`. Expected to fail: `test_nor_is_one_before_init`.
