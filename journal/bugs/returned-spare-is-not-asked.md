# A spare that had the only whole copy of a checkpoint was not asked for it

**Found by.** An independent tester.

**How it showed.** Two machines that held each other's copies were replaced together, and one came back as a spare with its disk. The restore said that the checkpoint was lost.

**Cause.** Only ranks read checkpoints, and a spare has none.

**Fix.** Its keeper reports what it has, and it gets a seat; see [the design](../controller-knows-the-copies.md).

**Test.** `test_a_spare_that_is_back_with_the_only_copy_is_asked_for_it` in `tests/launch/checkpoints/test_checkpoints.py`.
