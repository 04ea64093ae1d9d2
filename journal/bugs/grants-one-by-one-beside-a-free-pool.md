# With room in the pool, each receive of a later result waited for a grant of its own

**Found by.** A run of [asking ahead](../asking-ahead.md#on-500-machines) on 500 machines.

**How it showed.** A collector went round 4,000 senders for their four communicators, the last one first. That took 8.5 s, where like orders took 0.6.

**Cause.** It did not show on one host, so this is the likely cause. In lock step, like orders took up to 3,142 round trips with hardly a query. Each sender had an earlier result in the pool, so the grants saw no need to go ahead.
Each receive then got a grant of its own. The collector did not begin to ask ahead, since it had sent no query and its pool was not full.

**Fix.** A wait counts whenever few slots are granted because the line sees no need for more. The same runs then took at most 185 round trips. It has not run on real machines again.

**Test.** `EarlierResultsInThePool.HideNoWaitForLaterOnes`.
