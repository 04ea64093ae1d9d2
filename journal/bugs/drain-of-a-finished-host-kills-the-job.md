# SIGTERM to a host whose ranks had finished killed the others

**Found by.** An independent tester of the operator's tools.

**How it showed.** Rank 0 wrote its image after `MPI_Finalize`, and was killed a grace after an idle host's drain or shutdown.

**Cause.** The idle agent counted the grace down all the same, and then failed the job.

**Fix.** Such a signal or drain stops nobody, and starts no countdown. If the host then goes off, that is a loss like any other.

**Test.** `OnAnIdleHost` in `tests/launch/signals/test_outside_mpi.py`.
