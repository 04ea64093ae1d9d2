# A rerun left idle the hosts that had its checkpoint

**Found by.** An independent tester of checkpoints.

**How it showed.** After two drains and a stop, the same command seated the first hosts again, and began from nothing or from an old checkpoint.

**Cause.** Only ranks read the shelves, and a spare has none.

**Fix.** Each keeper looks at its own, and a holder gets a seat; see [the design](../controller-knows-the-copies.md).

**Test.** `tests/launch/checkpoints/test_only_copy.py`.
