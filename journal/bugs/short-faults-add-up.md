# Short faults that overlap end a healthy job

**How it showed.** Two machines are cut off for 6 s each, with an overlap of half a second. Or one pauses for 9.5 s and the
other is cut off from its fifth second. Or both pause for 7 s in turn, around a reset. No machine is out of reach for 10 s, and
yet the job ends with "was silent".

**Cause.** A link decides at 10.9 s, on nothing but its own silence (`Health::too_silent_at`), although P6 allows 30 s. That
leaves 1.4 s for queues, handshakes and a second fault. Each excuse that has been added puts the verdict off by a rule of its
own, so other errors come late. Most of the open bugs in the verdict have this root.

**Still open.** The links' rules have not been changed. The proposal is one rule in place of the excuses: suspect at 10.9 s, and
decide at about 22 s by a deadline that nothing extends. If contact returns in between, each end would tell its own pauses and
its spells of hearing nobody, and the job would fail only if one of them was over the limit. A lost machine would then be
reported after 22 s and not 11. This has not been tried. A chain of short faults with no contact at all until the deadline looks
like a death, so no rule can survive that.

**Test.** `ShortFaults` in `tests/fault/test_verdict.py`.
