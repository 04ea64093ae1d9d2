# Bytes that left a deep queue hid a machine's own cut

**Found by.** A tester who tried to break a fix of [congestion-elsewhere-forgives-a-cut](congestion-elsewhere-forgives-a-cut.md).

**How it showed.** Machine 1 streamed to machine 0 over 64 kbit/s, behind a queue of 7.5 s. Machine 2 was cut off for 9.4 s, and from 2 s on machine 0 was. The job
ended with "was silent for 11.6 s" in 3 of 5 runs, and in 1 of 6 once that fix was undone.

**Cause.** The queue went on delivering, so machine 0 did not notice that it was cut off. No late answer had yet shown that the queue was deep.

**Fix.** A frame that goes on crawling in while questions have gone unanswered for a second shows a deep queue too, behind which no fault is timed.

**Test.** `LinkVerdict.NoFaultIsTimedAfterBytesHaveCrawledInWithoutAnswers`.

**What failed on the way.** The first form took any frame of over 5 s for such a sign, and the review is of that form. It let `fault.congestion.Fatal.cut_too_long` survive its cut.

**Cost.** On so slow a path a cut of 11.5 to 20 s that heals is survived.

**Review.** The reproduction passes, in 6 of 6 runs. Nothing else was aimed at this fix.

It did so again for a second tester. On busy cables of 5 and 20 Mbit/s, cuts of 13 and 15 s were still fatal, in 3 of 3 runs.

A third tester tried the present form. The reproduction passes in 6 of 6 runs, and so does `fault.congestion.Fatal.cut_too_long`. Cuts of 13 s on busy cables of 1 and 5 Mbit/s were fatal.
