# A flood in a queue of one jumbo frame ends a healthy job

**Found by.** A developer who checked the fix of [udp-rate-limit-hides-dead-path](udp-rate-limit-hides-dead-path.md), on the running system.

**How it showed.** With jumbo frames, other traffic of 60 Mbit/s filled a queue of 12 KB on a cable of 40 Mbit/s. On a busy host, the job ended with "took no data" in 7 of 12 runs before that fix, and in 9 of 12 beside them with it. At another time, none of 4 did with either.

**Cause.** Not traced. All but one of those 16 verdicts came after just 16.9 s, so no train had been reported as cut short, and no longer wagons were sent. The queue may drain as fast as a train is sent, which would let its tail pass.

**Still open.** No fix has been tried.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_flood_in_a_queue_of_one_jumbo_frame` (only in `make test-verdict`).
