# If the grace ends while ranks copy their last commit, nothing is shared and nothing is said

**Found by** an independent tester of [the fix that misses it](stop-after-a-power-loss-is-not-shared.md). `960cbcf4` shared nothing here either.

**How it shows.** A job with `--grace 5` is stopped while its shared folder stalls for 7 s. A rerun on other hosts went back from step 60 to 20. The local copies stay.

**Cause.** `Checkpoints::spare_keeper_the_sharing` marks the commit before its copy and not after, so the keepers think that nothing is left to do.

**Still open,** and no fix was tried. Marking it after the copy is the first thing to try.

**Test.** Its folder in `tests/reproductions`.
