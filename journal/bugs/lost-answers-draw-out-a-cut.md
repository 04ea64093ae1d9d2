# A short cut in congestion ended a healthy job when its first answers were lost

**Found by.** The simulator, in seed 1663498. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** A machine behind a congested cable was cut off for 9.5 s. The job ended with "was silent for 16.5 s".

**Cause.** A link timed a cut until its first answer. When the cut healed, every connection filled the queue at once, and for two more seconds each ping or its pong was dropped. Bytes had
come from the peer meanwhile, but they proved no life, and so did not count.

**Fix.** After 5 s without any packet from the peer's machine, the first one of any kind ends the cut, a ping too. What follows is timed anew. The deadline for a silence is unchanged.

**Test.** `LinkVerdict.AnswersThatAreLostOnceAShortCutHasHealedDoNotDrawItOut`, and that seed in `fault.verdict.Simulated`.

**What failed on the way.** In seed 513291 a machine that had never had a datagram asked only by dials, and a stray ping of its own passed for the end of a one-way cut. Such a machine now also pings twice a second. Every 2.5 s was too seldom for seed 3652384, which lost one.

**Cost.** A cut that heals in one direction first counts as two faults for the end that hears again. So does a one-way cut whose victim is stopped for its first 5 s, which a tester found.

**Review.** Its test and its seed pass. On the real system, 260 random jobs with one or two short faults all ran on, some behind a congested cable and nearly half without UDP. The cost is wider than stated:
if a leaf is stopped for the first 6 s of a one-way cut of 15 s, the job went on in 8 of 9 runs, and in 1 of 9 before. A short cut still ends a healthy job if the queue has only
just filled, as the review of [long-cut-beside-a-stall-survived](long-cut-beside-a-stall-survived.md) tells.
The later pings of a machine that has never had a datagram were read, and tried in six real jobs without UDP. A cut of 9.5 s was survived twice, and so were two cuts 0.4 s apart; one of 11.5 s was fatal twice. No one-way cut was tried.
