# After an overflow, cancelling many sends took quadratic time

**Found by.** An independent tester.

**How it showed.** With a pool of 4 MiB, 20,000, 40,000 and 80,000 cancels of short sends took 0.25, 3.6 and 34 s of processor time, against 0.2 s without the overflow. In another order than that of the sends, they were quadratic without an overflow too.

**Cause.** Each cancel walked the sender's backlog from its front, and the receiver's pool. So did the removal of a posted receive from an index.

**Fix.** [Indexes by name](../matching-by-tag.md#cancels-and-wildcards), which start after a long walk. 50,000 cancels now take 67 ms after an overflow.

**Test.** `tests/unit/protocol/rank/channel/long_queues_test.cpp` counts the steps in four orders. `MessagesAreCancelledByTheirNames` fails without the index, and `ItemsWithOneTagLeaveAnIndex` with the old one.
