# The example in Python hung if one host's memory was full

**Found by.** An independent tester of the checkpoints.

**How it showed.** `np.savez` raised on one rank, and mpi4py called `MPI_Finalize`. The others printed a failure with no cause, and waited for ever.

**Cause.** The example did not handle a failed save. The library's vote in `MPI_Finalize` matched the others' vote in their commit.

**Fix.** The example removes its folder and commits. Each vote now says which call it belongs to, and the job ends with the rank's number if they differ.

**Test.** `test_a_rank_that_finalizes_in_place_of_its_commit_ends_the_job` and `test_the_shot_farm_goes_on_when_one_rank_cannot_save` in `tests/launch/checkpoints/test_commits.py`.
