# Timing a recovery from outside

Sluice measures its own recoveries and promises that the figures are never too low. A recovery that may
leave machines out makes that promise easier to break, so we wanted a check that shares nothing with the
runtime. [The stopwatch](../bench/stopwatch/README.md) is that check. This entry says why it measures as it does.

## A gap is not a lower bound

The plan was to let two ranks on each machine exchange a message every 2 ms, and to take the gap between two
messages as that machine's stop. But a gap also contains the time that the two ranks wait for a core. With 64 local
nodes whose other ranks computed, the report gave 12 to 16 ms and the longest gaps were 25 to 35 ms. Held against
gaps, an honest report would have failed in every round.

So the ranks poll and log their turns, and the bound uses only turns in which the library demonstrably held a
message back. In the same rounds that bound was 3 to 9 ms: true, but loose, because busy ranks get few turns. When the
other ranks sleep it is close. On 256 local nodes it was 4 to 10 ms under the report, and on 64 about 2 ms.

## The first proof was unsound

At first the two ranks also sent their share of the burst, and took part in the barrier that ended each round. One
round on 256 local nodes then "proved" 597 ms against a report of 21.5 ms. The late proof was a single turn at the time of
the barrier, and not a fault of the report. A rank's inbox has many writers and is read in order, so a writer that
loses its core in the middle of a message holds up the ball behind it.

A run with a pool too large to overflow is the control, since any proof in it is false. It had false proofs in 5 of 30
rounds. Once nobody else sent anything to the two ranks during a round, it had none in 30. The price is that with four
ranks on a machine only two send. Every machine still does.

## What it cannot do

- It cannot see the first rejection. The end-to-end figure starts at the burst's first send, and so includes
  the time that the pool takes to fill.
- A thousand local nodes that poll every millisecond are too much for one host. On 20 cores that job made no headway, and
  failed after three minutes with an agent silent for 10 s. With `--turn-ms 20` three rounds took 16 s.
