# A short pause during congestion ends a healthy job

**How it showed.** When one machine pauses for 9.5 s while the network is congested, 13 of 400 simulated jobs end with "was
silent". The simulator's ordinary runs never draw that pair.

**Cause.** Under congestion pings are lost and frames are no evidence, so the silence begins before the pause and ends after it.
`Health::too_silent_at` has only 1.4 s to spare for that.

**Fix.** Contact may return until [the deadline](short-faults-add-up.md). The simulator now draws every kind of short outage during congestion.

**Test.** `Simulated` in `tests/fault/test_verdict.py`, which runs `simulator --only-congestion`.

**Cost.** That of the deadline.

**What failed on the way.** Three of 30,000 congested seeds still failed, in hindsight. A crawling frame had put the link's question off for
seconds, and the next bytes made the link forget that it had. It now keeps the longest such delay of each silence.

**Review.** The reproduction passes. On the real system, a tester's pauses and whole cuts of 9.4 s were only delay for
12 machines behind a congested cable of 500 to 1,000 kbit/s.
