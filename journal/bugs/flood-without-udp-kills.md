# Without UDP, a flood in a short queue ends a healthy job

**Found by.** A tester who tried to break the fix of [shallow-congestion-kills](shallow-congestion-kills.md).

**How it showed.** The job's UDP was blocked, and other people's traffic of 1.5 times the cable's rate filled a queue of little more than one long packet. The job ended with "took no data"
in 6 of 6 runs, and in 4 of 4 at `1c29f27`. With UDP it ran on.

**Cause.** No long packet gets in, so nothing crawls, and so short a queue makes no answer late. Without a train, that is just how a path looks that drops long packets.

**Still open. A fix was tried, and not kept.** A machine that had never had a datagram excused a stall as if it had seen congestion. The flood then ended none of 2 jobs, against 2 of 2 without it.
But without UDP, a path that drops long packets then had no error after 30 s, in 2 of 2 runs on a quiet network, where today it is in time. That trades a rare flood for the error on every wrong MTU.

The two cases lose nearly the same packets: all long ones, and few short ones. It is not shown that they cannot be told apart, since even this queue delays a short packet by up to 19 ms. But a busy host does that too.
A train of short TCP segments would be repeated by the kernel, so its arrival would not show that there was room.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_flood_in_a_short_queue_without_datagrams` (only in `make test-verdict`).
