# Of several notices at once, the commit heard only of the first

**Found by.** An independent tester. **Caused by a fix:** [drains that wait](../controller-knows-the-copies.md).

**How it showed.** Three spot machines were drained a moment apart, and two of them held each other's copies. The last drain waited for the next restore, its notice ran out first, and the checkpoint was lost. The release had moved the copies off all three.

**Cause.** A drain that waited told its host nothing.

**Fix.** Its host's desk gets the notice at once, for that attempt, and only the leaving waits. So does one that stands in line behind another at the same keeper.

**Test.** `test_one_commit_serves_all_notices` in `tests/launch/checkpoints/test_only_copy.py`, and `HostsThatAreDrainedTogetherCostOneRestart` in the simulator of launches.
