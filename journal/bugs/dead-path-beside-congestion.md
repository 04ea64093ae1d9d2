# A path that passes no data is found five minutes late beside congestion

**How it showed.** One machine streams to machine 0 over a slow cable. A fast path from a third machine then drops every long
packet for good. The error comes after 317 s.

**Cause.** `Health::too_stalled_at` lets a crawl on any link of either machine excuse a stall, for up to five minutes. No
question tests whether this path passes a long packet.

**Fix.** A link that has stood still for 4 s during congestion probes its path with dials whose hello follows a packet of full size. It is lost
once they have failed for [longer than a short fault](probes-kill-after-short-fault.md), although [there was room](shallow-congestion-kills.md) for them. The probes use TCP, so they also find a path that passes only UDP,
and work where UDP is blocked. [Behind a queue that stays full](dead-path-behind-a-deep-queue.md) they show nothing.

**Test.** `test_a_path_passes_no_data_while_another_is_congested` in `tests/fault/test_verdict.py`, and
`CongestionDoesNotHideAPathThatDropsLongPackets`.

**Cost.** A starved link sends a probe or a few every 4 s, and needs up to six more descriptors for them. A hello may follow padding.

**What failed on the way.** In one of 30,000 congested seeds, all 22 probes were lost on a sound path that dropped about a third of its packets. Such a
loss now spoils the train too, so those probes do not count.

**Review.** The reproduction passes. A tester's dead paths beside congestion were told after 22 to 27 s, also without
UDP, with 5% loss, and with replayed probes. But the probes ended healthy jobs that the old rule had kept. Behind a
short queue that counts bytes they all failed while pongs passed: an all-to-all of 12 machines over 250 or 300 kbit/s
died without any fault. Over 500 kbit/s, one fault of 9.4 s that dropped long packets or TCP was enough. Both have had a
fix since: see [the first](shallow-congestion-kills.md) and [the second](probes-kill-after-short-fault.md).

**Review** of the fix with trains. The reproduction passes, with the error after 17.4 s. Dead paths with 10% and 20% loss, on an idle network, were told after 17 s. Without UDP the probes
[counted a pause or a cut as failures](blind-probes-count-a-pause.md), and ended healthy jobs.
