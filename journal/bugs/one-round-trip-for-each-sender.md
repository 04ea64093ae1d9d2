# Past a full pool, a receive or probe for each sender cost a round trip each

**Found by.** A measurement on 500 machines.

**How it showed.** The pool was full of messages for later. The collector then received or probed once for each of 4,000 senders, with another tag or communicator.
That took 15 to 18 s, against 1.6 s for an order that the grants follow.

**Cause.** Grants need free slots, and bring only a sender's oldest messages. So each receive sent its own query, and waited for the answer.

**Fix.** The receiver repeats the program's steps, and asks the next senders at once. See [asking ahead](../asking-ahead.md).

**Test.** `AnyOrder.*` counts the round trips, in its shapes whose pool is full of other messages.
