# Under `mpiexec`, a job that is stopped outside MPI can exit with 0

**Found by.** An independent tester of [the rule](../zero-means-finished.md).

**How it shows.** `mpiexec` gets SIGTERM before `MPI_Init` or after `MPI_Finalize`. The program's handler has it give up and return 0, and so does the job.

**Cause.** Under another launcher Sluice has an agent only between those two calls.

**Fixed after `MPI_Finalize`, as far as ranks can.** That call wraps the program's handler, and a rank that then has the signal exits with 143. A handler that is installed later, and `sigwait`, are not seen.
But MPICH's `mpiexec` often drops that code once another rank has left: it gave 0 in 9 of 12 runs. It does so without Sluice too. For two shell scripts, of which one had ended and the other was killed by the signal, it gave 0 in 7 of 12.
Between the two calls it gave 143 in 24 of 24.

**Fixed before `MPI_Init`.** We had thought that it needs a new process for each program that links MPI. But the sentinel is one: it is in the program's process group from the loading on, and blocks all signals.
The rank looks for a pending SIGTERM there as it dismisses the sentinel, or exits without `MPI_Init`. It also tells its agent, so the report has 143.

**Still open:** `mpiexec` may drop the code of a rank that is outside MPI, and only that launcher can mend this. And a handler that calls `_exit(0)` before `MPI_Init` gives 0, since the library stands in for `_exit` only from that call on.

**Test.** The three tests with `mpiexec` in `tests/launch/signals/test_outside_mpi.py`, which go by the ranks' own codes. Expected to fail: `test_nor_does_mpiexec_itself_exit_with_0`.
