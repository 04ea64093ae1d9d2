# At a slow collector, senders of long results starved behind short ones

**Found by.** An independent tester of messages.

**How it showed.** Half of the workers sent 8 KiB and half 200,000 bytes to a collector that received from any source. A sender of long results was passed over 300,000 times and more, and one got nothing through in 60 s.

**Cause.** Other messages may pass an envelope until its data has been fetched. A pool full of short messages never has room for that data. The limit of 4,096 passings was counted
only for the oldest envelope, and began afresh for the next, so the Nth waited for N times as many.

**Fix.** Each such envelope notes when it came, and is passed by at most 4,096 later arrivals. It is not passed at all if the messages in the pool leave no room for its data.

**Tests.** The simulator draws the limit, and counts from outside how many later arrivals pass each long message. Its old programs did not catch the planted bug `passing_counted_afresh` in 10,000 seeds.
With a new kind of round, short messages from nearby amid long ones from afar, one seed in 80 does.
`WildcardOrders.ThatLimitHoldsForEachOfManyThatLag` and `Collector.NothingPassesAMessageWhoseDataHasNoRoom`.
