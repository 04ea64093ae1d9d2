# Congestion behind a short queue ends a healthy job

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** 12 machines ran an all-to-all over 300 kbit/s with a queue of 6 KB, or 250 kbit/s with 10 KB. With no fault at all, the
job ended with "took no data" after 16.9 or 21.9 s. At `1c29f27` it ran on.

**Cause.** The queue counts bytes. Pings and the handshakes of stuck links kept it so full that no long packet got in. So no frame crawled, and no
answer took 0.5 s: nothing showed congestion, and the links went on dialling. Where a frame did crawl, the queue dropped every probe.

**Fix.** Answers that take over 0.1 s twice in a row, with a lost ping between them, are a sign of congestion, and void the probes that have failed so far.
A link probes only while its round trip is under 0.25 s, and not 1 s. And it discards a run of failed probes if all answers meanwhile took over 10 ms and varied by as much, as they do behind a queue.

**Still open.** Behind a queue of 2 KB, which holds one long packet, 16 machines on 500 kbit/s still end with "took no data" after 17 to 22 s. That is too soon for the
probes, so the link had seen no sign of congestion for 20 s. Such a queue delays an answer too little to give one. This is a regression: `1c29f27` ran on in three trials of 45 s.
A tester of the last fix saw the same behind 3,000 bytes, in 2 of 3 runs, where `1c29f27` ran on in all 3. And behind 3,200 bytes, which hold two long packets, the job on
700 kbit/s ended after 33 s in 1 of 9 runs; `1c29f27` ran on in 2 of 2. Which rule ended that one is not known.

**Test.** `AFullQueueThatPassesOnlyShortPacketsIsOnlyDelay` and the two `ProbesThatFailBehind` tests in `LinkVerdict`, and
the `test_a_short_queue_that_` tests in `tests/fault/test_verdict.py`, which `make test-verdict` runs. There, `test_a_queue_of_one_packet` is expected to fail.

**Cost.** A dead path is [found late](dead-path-behind-a-deep-queue.md) in more cases: if it is itself congested, behind a queue of any depth, and at any
time if its round trip is over 0.1 s and pings are lost.

**What failed on the way.** Behind queues of 3 and 4 KB the probes still ended jobs, also when any lost ping voided them: such a queue seldom drops a ping.

The review below came before the rule on answers that vary, with which its job behind 4 KB ran on in 5 of 5 runs.

**Review.** The tester's first cases now run on for 55 s, from 128 kbit/s up and beside the floods. But 16 machines on
500 kbit/s behind a queue of 4 KB were ended in 5 of 5 runs, and the rule before the deadline kept them in 3 of 3. A
dead path on a congested cable with a queue of 0.3 s was told after 26 s once, and once after 38 s.

**Review** of the rule on answers that vary. Each job had 60 to 75 s. 16 machines behind 4 KB ran on at 300, 500 and 1,000 kbit/s, and at 500 kbit/s also without UDP and through
9.4 s of dropped long packets, once each. So did the first two cases, three jobs beside floods, and 12 machines on 300 kbit/s behind 3 KB (4 of 4). But queues of 3,000 and 3,200 bytes
still ended jobs of 16 machines, as told above. A loss of power behind 4 KB was told within 20.2 s, and a dead fast path beside congestion within 25.5 s. Dead paths that
were themselves congested took 17 to 20 s in three settings, and 141 and 153 s in two; `1c29f27` did not tell those two within 45 s either. A distant path with jitter was not tried.
