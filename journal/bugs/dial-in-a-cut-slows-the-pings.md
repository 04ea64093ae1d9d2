# A dial that had waited in a cut made a machine miss the next gap

**Found by.** The simulator, in seed 4018038.

**How it showed.** As a job started, machine 0 was cut off three times for 9.5 s, with gaps of 120 ms. The job ended with "was silent for 20.0 s".

**Cause.** TCP repeated a dial just as the first cut ended, and its answer after a second passed for a deep queue. That is ignored while pongs come, but the cut had stopped those too. So the
machine pinged a tenth as often, and missed the second gap.

**Fix.** A machine that has ever had a datagram does not time a dial that it made during a cut.

**Test.** That seed, in `fault.verdict.Simulated`.

**Cost.** None.

**Review.** The seed passes. On the real system, 16 running jobs survived three cuts of 9.4 s, with gaps of 120 ms, or of 300 ms without UDP, under light and heavy traffic. They did so before the fix too.
Gaps of 50 ms were finer than the rig could time, and cuts during the start were not tried.
