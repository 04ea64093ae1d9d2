# Past a full pool, polling thousands of tags crawls

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Past a full pool, a program that polls thousands of tags pays hundreds of round trips for each message that it finds.

What a user does: a collector whose pool is full of messages for later goes round 8,000 tags with MPI_Iprobe, naming the
sender, and receives each message that it finds. Three ranks on three machines, and no fault.
What happens: a message costs 49, 379 and 1,524 microseconds if 500, 2,000 or 8,000 tags are polled at a time, and 6 without
the overflow (every run; on one machine 12, 102 and 543). A breakpoint on Search::query counted 2.7 queries for each message
with 500 tags, and 235 with 8,000. On a busier host 8,000 tags gave only 110 messages a second. The data is right.

**Promise.** docs/performance.md, "Receiving past a full pool costs a round trip for each receive from a rejected sender", and
journal/protocol-fine-points.md, "polling costs a round trip for each tag that the sender has waiting". The severity is low.

**Cause.** The receive that follows a successful probe stands behind all pending probes in the posted queue, and
Search::next_unanswered (src/protocol/rank/channel/receiving/search.cpp) asks for those first, one round trip each. Their
answers push each other out of the 640 + 2 R seats of PendingProbes before the program comes round again.

**A fix to try.** Serve a receive from the offer that its probe has just used, or query for receives before probes.

**Test.** Expected to fail: `tests/reproductions/polling-thousands-of-tags-crawls`, in `make test-open-bugs`.
