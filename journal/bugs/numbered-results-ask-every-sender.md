# After an overflow, each numbered result from any source cost a query to every sender

**Found by.** An independent tester of the receiving side.

**How it showed.** Workers sent results with the shot's number as the tag, and a late collector called `MPI_Recv(MPI_ANY_SOURCE, shot)` for each shot in turn.
With 4,096 ranks one step took 89 s, against 0.76 s if the collector named its senders. The data was right.

**Cause.** A receive from any source that the pool could not serve began a round of queries to all held senders. Every tag was new, so no earlier answer helped.

**Fix.** A query brings a listing of the sender's tags, and an index of those says whom to ask. The next tags are fetched ahead. See [asking ahead](../asking-ahead.md).
The tester's case then took 222 ms from any source and 276 ms by name, with 512 ranks.

**Test.** `AnyOrder.*` counts the queries and round trips of each order with `numbered+any-source`. `LongBacklogs.AreListedPieceByPiece` has more tags than one listing holds.
