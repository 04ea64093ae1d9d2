# If the grace ends while ranks copy their last commit, nothing is shared and nothing is said

**Found by** an independent tester of [the fix that misses it](stop-after-a-power-loss-is-not-shared.md). `960cbcf4` shared nothing here either.

**How it shows.** A job with `--grace 5` is stopped while its shared folder stalls for 7 s. A rerun on other hosts went back from step 60 to 20. The local copies stay.

**Cause.** `Checkpoints::spare_keeper_the_sharing` marked the commit before its copy and not after, so the keepers thought that nothing was left to do.

**Fixed for jobs with keepers.** The commit is marked once its copy has been made, or its failure told. The tester's script then resumed the last commit.

**Still open** for a job without keepers, such as a plain one on one machine. Nobody is left to copy, and no fix was tried.

**Test.** `so_is_one_whose_ranks_are_killed_while_they_copy` in `tests/launch/checkpoints/test_commits.py`, and the expected failure after it.
