# Two drains in a row destroyed the only checkpoint

**Found by.** An independent tester of checkpoints.

**How it showed.** With no fault, both holders of a piece were drained before the next restore had copied it again. The job ended with "checkpoint 3 is lost".

**Cause.** The controller knew nothing of copies.

**Fix.** Keepers report their pieces, and such a drain waits; see [the design](../controller-knows-the-copies.md).

**Test.** `tests/launch/checkpoints/test_only_copy.py`, and `tests/unit/protocol/job/simulated_launch_test.cpp`.
