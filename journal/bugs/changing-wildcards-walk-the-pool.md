# Receives from any source with ever new tags take quadratic time

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Receives from any source whose tags keep changing walk the whole pool, so their time grows as the square of its messages.

What a user does: a collector takes numbered short results with MPI_Recv(MPI_ANY_SOURCE, number), in another order than
they came. Two ranks, the default settings, no overflow and no fault.
What happens: 10,000, 20,000 and 40,000 messages take 0.3, 1.9 and 12 s of processor time, against 9, 17 and 48 ms if the
receives name their sender (every run). The default pool holds about 250,000 such messages. The data is right. Receives with
MPI_ANY_TAG do the same past another communicator's messages: 8,000 took 0.3 s and 32,000 took 10 s.

**Promise.** None in words; it is a quadratic cliff that only journal/matching-by-tag.md mentions, under "Left", and the known
issues' slow cases do not. MPICH 4.0 is quadratic here too, so the severity is low.

**Cause.** ArrivalQueue::earliest_for in src/protocol/rank/channel/receiving/arrival_queue.cpp has only a few bookmarks, each for
one pattern, and TaggedList::earliest_for in src/protocol/rank/base/tagged_list.h uses no index for kAnyTag.

**A fix to try.** Make ArrivalQueue a TaggedList, which indexes itself after a long search, and give that index the first item of a context.

**Test.** Expected to fail: `tests/reproductions/changing-wildcards-walk-the-pool`, in `make test-open-bugs`.
