# A repeated collective got the next one's data

**How it showed.** A broadcast failed with `MPI_ERR_NO_MEM` on one rank. That rank freed memory and called again, and
got the data of the next broadcast, with success.

**Cause.** The call took its number, which is its tag, and then allocated. Nonblocking and persistent calls did the same
before they allocated their request.

**Fix.** A call that returns `MPI_ERR_NO_MEM` has not used up a number. Nonblocking and persistent calls take theirs
once the request exists, and a blocking call gives its own back if it has started no message. A communicator's team is
kept only once it is complete. What happens after the first message is in
[collective-without-memory-aborts](collective-without-memory-aborts.md). If only some ranks were refused, the repeated call
fails, since it [cannot be told from the next one](skipped-collective-taken-for-retry.md).

**Test.** `mpi.CollectivesWithoutMemory` fails each allocation of a call in turn, and repeats the call.

**Cost.** None.

**Review.** The reproduction and the test pass. Reading showed that two refusals and then another function [counted as two
calls](refused-twice-gets-later-data.md), which was then run with bad arguments.
