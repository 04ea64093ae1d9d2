# Congestion behind a short queue ends a healthy job

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** 12 machines ran an all-to-all over 300 kbit/s with a queue of 6 KB, or 250 kbit/s with 10 KB. With no fault at all, the
job ended with "took no data" after 16.9 or 21.9 s. At `1c29f27` it ran on.

**Cause.** The queue counts bytes. Pings and the handshakes of stuck links kept it so full that no long packet got in. So no frame crawled, and no
answer took 0.5 s: nothing showed congestion, and the links went on dialling. Where a frame did crawl, the queue dropped every probe.

**Fix.** A link that stands still sends a [train](../../docs/links.md#slow-or-dead) of short datagrams that together are as long as a full packet. A queue drops its tail,
which is a sign of congestion, and a probe now counts as failed only if the train behind it found room. Slow answers with a lost ping between them are a sign too.

**Test.** `AQueueWithNoRoomForALongPacketIsOnlyDelay`, `AFullQueueThatPassesOnlyShortPacketsIsOnlyDelay` and the two `ProbesThatFailBehind` tests in `LinkVerdict`. `make test-verdict` runs
`test_a_queue_of_one_packet` and the `test_a_short_queue_that_` tests in `tests/fault/test_verdict.py`.

**Cost.** Three new kinds of datagram. A machine with a link that has stood still for 4 s sends 2 KB twice a second. Without UDP there are no trains, so such a queue shows
only if a frame crawls, and a dead path beside congestion is [found late](dead-path-behind-a-deep-queue.md) unless its round trip is under 10 ms.

**What failed on the way.** Two earlier fixes guessed at the queue from the round trips: whether they were over 0.25 s, and whether they varied. Queues of 2 to 4 KB still ended jobs,
which `1c29f27` had kept, and both rules are gone. A train without spare wagons took a loss of 5% for a full queue, so the simulator found dead paths late.

**Review.** The reproductions pass. Jobs of 12 or 16 machines on 64 to 2,000 kbit/s ran on for 65 or 100 s, once in each of about 25 settings: queues of 1.6 KB and more, queues that count packets,
jumbo frames, 20% loss, and no UDP. But the job was ended [where UDP has a queue of its own](own-queue-for-udp-kills.md), and trains [hid a dead path](udp-rate-limit-hides-dead-path.md). Without UDP, other people's
traffic in a queue of little more than one long packet ended it in 6 of 6 runs, as it does at `1c29f27`.
