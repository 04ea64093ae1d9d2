# Some senders kept another out of a busy collector's inbox

**Found by.** An independent tester of messages.

**How it showed.** Four ranks sent 200 bytes and one sent 8 KiB to a brisk collector on their machine. Up to 7 million messages passed the one sender in a row.

**Cause.** The collector wakes those who wait for room once its inbox is half empty. Senders that could still copy tried again in every call, and took each bit of room as it came free.

**Fix.** While writers hold back, one that has found the inbox full stays out until it has been woken, or until the inbox is three quarters empty. That holds for the agent too.
The tester's program then had at most 19,000 in a row, in six runs on a busy host. Lanes are not held to the rule, since they have no place among the waiters.

**Test.** `SharedSegment.AnEagerWriterCannotKeepABriskReadersInboxFull`.
