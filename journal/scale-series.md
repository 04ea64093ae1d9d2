# A series that can be run only once

A 1,000-machine cluster is held for a quarter of an hour, so a case that hangs, or measures the wrong
thing, cannot be tried again. The series was therefore rehearsed on one host, and the incast was timed
in a model (`tests/incast_model`). What that found:

- **A nearly full pool made the collector six times slower:** 24 MB/s against about 150. Each wildcard
  receive walked past the 7,000 messages that were waiting for another tag. An index by tag would cost
  memory and time for every message. Instead the matcher remembers how far the last search for the same
  pattern got. A program that alternates between two patterns still pays for the walk.
- **With that fixed, 20 steps gave 3 recoveries.** The next step overflowed within 20 ms, which is the
  same episode. So these cases rest for 25 ms between steps, and 20 steps give 21 with the warm-up.
- **Every agent seemed to need at least 16 MiB.** That was the Python script that started it:
  `getrusage` keeps the peak across `exec`. The agent now reads `VmHWM`.
- **Each episode resends about 2.4 MB, whatever the burst,** close to the credit that is on loan when the
  pool fills. In the model that is 7.3% of a 34 MB burst and 2.3% of a 100 MB one. Halving the loans gave 3.6%
  and a recovery of 25 ms instead of 30, but an intake of 169 MB/s instead of 198. The storm was first written with
  41 MB for each collector. It now sends 82 MB, enough to overflow an empty pool too; the tables also give
  the share for the smaller bursts, which can pass 5%.
- **Rank 0 is a flattering collector,** since its alert has no way to go. It is also not netfloor's
  collector, and processors differ by 2x. So most cases collect on the last machine.

Steps are bounded by time as well as by number, because a slow case that is killed tells nothing.
