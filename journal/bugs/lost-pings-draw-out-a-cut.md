# Lost pings drew a cut of 9.5 s out beyond the limit

**Found by.** The simulator, in seed 2904906.

**How it showed.** A congested path with a round trip of 0.4 s was cut for 9.5 s. The job ended with "was silent for 11.3 s".

**Cause.** The link had heard nothing for over a second before the cut. In hindsight it allowed for one round trip, as if no ping were ever lost.

**Fix.** It allows for two. A link pings twice in each, so that covers a few losses, though not every run of them.

**Test.** `fault.verdict.Simulated.lost_pings_do_not_draw_out_a_short_cut`.

**Cost.** Where round trips take over 0.3 s, a cut of just 11.5 s that heals may be survived.

**What failed on the way.** Allowing for more only after a sign of congestion did not help, since the link had seen none.

**Review.** The seed passes. On real processes, cuts of 9.4 s on busy cables of 200 to 1,000 kbit/s were only delay, in 3 of 3 runs, and so was one under 20% loss. Cuts of 13 s on 1 and 5 Mbit/s
were fatal, and so was one of 11.5 s on an idle network. The seed's own case was not rebuilt on a real network.
