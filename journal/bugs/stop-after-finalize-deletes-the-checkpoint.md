# A signal after `MPI_Finalize` stopped the program, and its checkpoint was removed

**Found by.** An independent tester of the operator's tools.

**How it showed.** Rank 0 gave up writing its image and exited with 0. Neither image nor checkpoint was left.

**Cause.** The library settled in `MPI_Finalize` that the work was finished.

**Fix.** SIGTERM now gives 143. SIGUSR1 and SIGUSR2 take the word back on each machine that gets them, whether or not the program has a handler.

**Test.** `tests/launch/signals/test_outside_mpi.py`.
