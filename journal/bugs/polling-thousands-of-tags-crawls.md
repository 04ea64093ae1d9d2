# Past a full pool, polling thousands of tags crawled

**Found by.** An independent tester of the receiving side.

**How it showed.** A collector with a full pool went round 8,000 tags with `MPI_Iprobe`, and received what it found. A message cost 1,524 µs and 235 queries,
against 49 µs among 500 tags. The data was right.

**Cause.** The receive that followed a successful probe stood behind all pending probes, which were queried for one round trip at a time.
Their answers pushed each other out before the program came round again.

**Fix.** A receive takes a cached offer as it starts. One query wishes for the messages of many probes, and the tags that the program will poll next are fetched ahead.
See [asking ahead](../asking-ahead.md).

My first fix passed the tester's case, and still took 187,740 queries for 8,000 messages if answers came quicker than the program polled. Each was dropped before the program came back.
So a probe that has to wait now counts as a step for the forecast, and the next probes succeed the first time. That takes 51 queries.

**Test.** `PolledTags.CostFewQueriesEvenIfTheyAreThousands`.
