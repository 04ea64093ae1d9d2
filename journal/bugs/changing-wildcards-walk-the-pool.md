# Receives from any source with ever new tags took quadratic time

**Found by.** An independent tester.

**How it showed.** A collector took numbered results with `MPI_ANY_SOURCE`, in another order than they came. 10,000, 20,000 and 40,000 took 0.3, 1.9 and 12 s of processor time. Receives with `MPI_ANY_TAG` did the same past another communicator's messages.

**Cause.** Searches from any source had only eight bookmarks, each for one pattern, and those with any tag had no index.

**Fix.** [Both now have an index](../matching-by-tag.md#cancels-and-wildcards), which starts after a long walk. 30,000 such receives take 43 ms.

**Test.** `ReceivesFromAnySourceChangeTheirTag`, `ReceivesWithAnyTagPassOtherCommunicators` and `ProbesWithChangingTagsFindNothing` in `tests/unit/protocol/rank/channel/long_queues_test.cpp` count the steps. All fail without the index.
