# Jobs that a task started with another launcher counted as restarts of each other

**Found by.** An independent tester of the checkpoints.

**How it showed.** Below `sluice run --no-mpi`, the second of two `mpiexec.mpich` jobs got the first one's files, and exited with 0 and a wrong
result.

**Cause.** Their ranks inherited the desk and the number of the run.

**Fix.** The desk is a descriptor, which `MPI_Init` marks only in a rank of that `sluice run`. The library ignores an unmarked desk, and then the run
and the attempt too.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `jobs_that_a_task_starts_are_not_one_job`.
