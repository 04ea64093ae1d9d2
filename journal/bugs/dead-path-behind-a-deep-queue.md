# A path that passes no data is found late behind a deep queue

**Found by.** The developers, as the rest of a bug that they had fixed.

**How it showed.** This is what remains of [dead-path-beside-congestion](dead-path-beside-congestion.md). If the path that drops long
packets is itself congested, the error comes 20 s after the congestion has gone, or after five minutes.

Where only other people's traffic fills the queue, this is a regression. `1c29f27` saw no congestion there and gave the path up after about 17 s, but for the
same reason it [ended healthy jobs](others-traffic-kills.md).

**Cause.** A full queue that counts bytes drops long packets and passes short ones, so probes that fail behind it prove nothing.

**Fix, in part.** A train behind each probe shows whether there was room for it. So the path is found in time behind a queue of any depth, if that has room now and then.

**Still open** if the queue never has room for both, as under a flood that does not slow down, or if the round trip is over 0.1 s and pings are lost. So it is without UDP, if the
round trip is over 10 ms; and [behind a firewall](udp-rate-limit-hides-dead-path.md) that lets no train of any wagons pass. A train that is sent apart from its probe would need less room, but of two equal chances either may come first: the dozen
such trains that fit into 30 s would end one healthy job in a few thousand stalls.

It is also open where about half of all packets are lost, which a tester found: lost wagons and repeated dials then pass for a queue. Up to 30% the error is in time. Before there were
trains it came after 17 s, but a full queue could then end a healthy job.

**Behind a queue that never has room, two promises exclude each other.** Let a flood keep a queue so full that for a minute no long packet gets in, while short ones do. Run that once with a sound path behind the queue,
and once with a path that drops long packets. No long packet gets as far as the fault, so both runs lose the same packets, and every machine acts alike in both. The first is congestion, which must be only delay. The second must fail within 30 s.
We keep the healthy job. The error still comes 20 s after the queue has room.

**That argument does not cover heavy loss,** where a sound path passes some long packets and a dead one none. Longer wagons were tried there, with the fix for the firewall, and do not cure it: with 55% of loss one job of three had its error in time, and two healthy jobs ran on.
A verdict would have to rest on chance. At that loss, a long datagram and its answer pass once in five tries, so it takes 62 failures in a row to be wrong less than once in a million, each with proof of room. That has not been built.

Someone who controls the network can cause this delay on purpose, by posing as congestion. They can also hide a dead machine by releasing its genuine frames slowly, which no run has shown yet.
We first called both no bug, since the manual has always excluded them. A reviewer objected that the error still comes late, so they count as part of this one.

**Test.** `LinkVerdict.ADeadPathIsFoundBehindADeepQueueThatHasRoom`.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_path_passes_no_data_and_loses_much_else` and `test_a_path_behind_a_deep_queue_passes_no_data` (only in `make test-verdict`).

**Review.** Dead paths on cables of 0.5 to 10 Mbit/s that had no other traffic were told after 17 s, also with jumbo frames and behind queues of ten packets. A deep queue that
has room only now and then was tried only by the unit test.
