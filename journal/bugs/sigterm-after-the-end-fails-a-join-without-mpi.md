# Under `--join`, SIGTERM just after the end failed a job without MPI

**Found by.** A reading of the known issues.

**How it showed.** Ranks of `--no-mpi` had exited with 0, and SIGTERM to the commands in the next 2 s gave 143.

**Cause.** Before `MPI_Init` every SIGTERM was a failure, even with no rank left.

**Fix.** After the ranks' end it counts only if they may have had it first; see [the rule](../zero-means-finished.md).

**Test.** `test_a_signal_after_the_end_of_ranks_without_mpi_stops_nobody` in `tests/launch/signals/test_no_false_success.py`.
