# The floods and the bursts, phase by phase

**Problem.** In [three sittings](speed-of-the-second-release.md#the-four-sittings) the mixed flood moved from 1.10 to 1.31 times the floor's step, and missed its 1.7 each time.
Was that a loss in the code? And where does the time beyond the floor's go?

**Outcome.** The floods had lost nothing that we can measure. Three changes (`bef8a431`) make the mixed flood 2 to 8% faster, its late steps 12%, and `--burst 1000` 18% or more.
The flood and the bursts are as they were. On a Zen 3 the floods take 0.98 to 1.15 times the floor's step, and the bursts 1.32 to 1.44. On a Zen 5 both floods are faster than the floor.
One shape that nobody had tuned is [twice as slow as MPICH](#still-slow-results-on-both-sides-of-64-kib), and stays so.

## Method

Two runs of one binary differ by up to 30%. So all contenders ran at once, as live jobs that took turns of five steps (twelve in the bursts) and slept in between.
The first step or two of a turn are dropped. A *ratio* is the trimmed mean of the ratios of corresponding steps, of which a flood has 48 to 64. It resolves about 3% on a calm host.
Wrappers around `main_job`'s calls time the collector's phases. Every byte is checked, and each series has a new seed.

All jobs had 32 ranks as 4 nodes. Figures are from a Zen 3 unless they say Zen 5. **No collector is late here,** and the only peer is MPICH 4 with its usual settings, so these series do not decide a target.
Commit `be0bc1e5` has the harness and all switches, as a patch on b3f35a8d, which is "before".

## Against 148cf19c

| 148cf19c's step over b3f35a8d's | Zen 3 | Zen 5, on a disturbed host, two pairs |
|---|---|---|
| mixed flood | 0.97, 0.99, 1.00 | 0.95, 1.02 |
| flood | 0.99, 1.00 | 0.99, 0.97 |
| bursts | 0.98, 0.97 | 0.82, 0.78 |

The floods' differences are within what the method resolves. In these series the unchanged mixed flood took between 1.00 and 1.17 times the floor's step, so that ratio moves by itself.
The bursts may have lost 2 to 3%. Their last cell is from one series in which the host had slowed every job, the floor too, to a third of its speed. It was neither repeated nor bisected.

## What was kept

| Change | Why | Its gain alone |
|---|---|---|
| A rank's eager message to itself goes straight into its pool | The collector copied each of its own results into the send area, then into its inbox, and then into the receive. With a full inbox it was also one of its own waiting writers, and tried again in every call. | Mixed flood: 0, 3 and 5%. With `--burst 1000`, 10%. Nothing in the bursts. |
| Of the messages that are queued for one rank, only the last asks for an acknowledgement | Past 4 MiB of pending sends, the collector answered every message. Its lazy acknowledgements, one for each 128 KiB, now complete the earlier sends. | 14% with `--burst 1000`. The floods stay under 4 MiB. |
| A receive from the pool prefetches the next message there, if that fits the same pattern | A late collector finds tens of megabytes in its pool, far more than its caches hold. | With a collector that is 10 ms late: 2% on Zen 3, and 5 and 11% on Zen 5. With receives by rank, 2% and nothing. |

[An earlier try](flood.md#what-lost) at the second change hung. Now the queue remembers that it has put a request off, and sends `kAckRequest` if it runs empty without having asked.

**Costs.** A send without a copy may complete later: with the next lazy acknowledgement, which does not wake a sleeping sender, or at the latest when its queue has left. A collector's own results now take room in its pool from the start: 2.7 MB of 67 here.
If there is none, they go the old way. So do buffered and synchronous sends, and data with gaps.

Each figure below is one series with all three changes. On the Zen 3 they were switches in one build, and on the Zen 5 it is `bef8a431`.

| | new over before | MPICH over new | new over the floor | the same three on Zen 5 |
|---|---|---|---|---|
| mixed flood | 0.98, 0.93, 0.92 | 1.88, 2.00, 1.63 | 0.98, 1.03, 1.13 | 0.99; 2.61; 0.72 |
| flood | 1.04, 1.00, 1.00 | 2.53 | 1.01, 1.15, 1.12 | 1.02; 2.57; 0.85 |
| bursts | 0.99, 0.99, 0.98 | 1.24, 1.35, 1.29 | 1.44, 1.32, 1.37 | 0.97; 1.89; 1.13 |

| Other shapes | new over before | MPICH over new |
|---|---|---|
| mixed flood, late in every step | 0.88 | |
| mixed flood with `--burst 1000` | 0.73 (0.82 without the prefetch, in another series) | 1.72 (1.70) |
| 600 results of 1 KiB from each rank | 0.91 | 2.6 |
| 200 of 4 KiB | 0.94 | 2.6 |
| 60 of 20 KiB | 0.82 | 1.39 |
| 50 of 30 KiB | 1.06 | **0.39** |
| 100 of 8 KiB, received by rank | 0.91 | 6.3 on Zen 5 |
| 100 of 8 KiB, by `MPI_Send` | 1.04 | |
| the defaults | 1.02 | |

The rows from `--burst 1000` to `MPI_Send` have only 9 to 36 steps, and nearly equal builds differed by up to 15% in them. With four collectors and uneven counts, a Zen 5 gave 0.90, and 1.95 against MPICH.

## Where a step goes

These are the busiest collector's phases in ms, in the last series. Each cell has Sluice and then the floor. They are trimmed means, so they add up to 1 to 4% less than the step.

| | mixed flood | flood | bursts | mixed flood on Zen 5 |
|---|---|---|---|---|
| computing and the halo | 0.48, 0.43 | 0.46, 0.42 | 0.46, 0.43 | 0.41, 0.39 |
| its own sends, up to the first receive | 1.78, 2.14 | 0.01, 0.01 | **0.81, 0.25** | 1.04, 2.89 |
| receives of up to 8 µs | **12.80, 9.90** | **13.07, 11.14** | **1.60, 1.28** | 5.83, 8.72 |
| longer receives | **1.67, 0.66** | **2.87, 1.18** | 0.34, 0.17 | 0.40, 0.26 |
| the program's checks | 5.77, 6.68 | 5.84, 6.52 | 0.76, 0.80 | 5.42, 6.08 |
| after the last receive | 0.05, 0.03 | 0.04, 0.02 | 0.41, 0.29 | 0.06, 0.03 |
| the step | 22.86, 20.31 | 22.91, 19.69 | 4.45, 3.34 | 13.24, 18.37 |

- **Short receives and checks are 2.0 of the mixed flood's 2.5 ms.** A result from another node takes 1.20 µs against the floor's 0.86, and a local one 1.21 against 1.16. MPICH, whose data is by then in the collector's own cache,
  takes 0.48. So most of a receive is the wait for lines from another core. In a profile of 8 ranks on Zen 5, the library's code apart from the copy and the prefetch had about a sixth of the collector's samples,
  many of them on loads that wait behind the prefetches. No way of prefetching or storing that was tried shortens it steadily on the Zen 3.
- **Long receives are the other 1.0 ms,** and 1.7 in the flood. There are 40 to 60 in a step, of about 45 µs, which is what it takes to [pump a lane](flood.md#the-roofline) when the inbox is empty.
  About 0.6 ms of them fall in the last tenth of the results, against the floor's 0.05. Senders finish very unevenly, so few lanes are left by then.
- **The collector's own sends** take 5 µs each, against MPICH's 2.3. All 32 ranks are then filling and copying 2.7 MB each on one host.
- **Closed lanes** were 0 to 5 in a whole run without an overflow. We did not count the results that pass through the pool in a timed step.
- **In the bursts, half of the 1.1 ms is the collector's 64 sends,** of which 30 go to other nodes. No rank is waiting yet, so it writes them itself, while the floor leaves them in a queue. Its looks for credit also read data for the whole node:
  without those its sends took 0.2 to 0.3 ms less, but its receives took longer, and the step gained 1 to 2%. Another path is nearly as long: the busy sender has started its 512 sends only after 3.6 ms, against 3.0 in the floor and 3.5 in MPICH.
  So a cure must make a send cheaper too. Each makes a copy for the lane, a tag, and a second copy in case of a rejection.

### The slow steps

The floods' 99th percentile is one of the three steps in which the collector sleeps for 10 ms. Such a step of the mixed flood took 38.2 ms before, and now takes 33.2, against the floor's 29.4.
Of those 3.8 ms, 1.1 are in the collector's sends, 2.3 in long receives and 1.0 in short ones, while the check takes 1.2 less. On Zen 5, 10 ms are enough to overflow the pool, in one such step of three or four.

## What lost

| Idea | Result |
|---|---|
| Copies for only the first 512 KiB of `MPI_Isend`, not 4 MiB | Mixed flood: 9% better in one series with the new acknowledgements, and 15 to 21% worse without them. A limit of 128 KiB made the bursts 12% worse. It would also hold a sender in `MPI_Waitall` until its collector has caught up, where today it can compute. |
| Making those copies past the caches | Mixed flood: 8% better, level and level. Bursts: 4 and 6% worse. |
| Huge pages for the pool and the send area | 3 and 4% better, 4% better and 2% worse in four mixed floods, and 1% better in the bursts |
| A sender reads credit only from its own lane, and only when its window is full | Mixed flood: 9% better, 5% worse and level. Bursts: 1 to 2% better, and 9% in one series without the busy sender. With `--burst 1000` it was 15% worse, and had three recoveries. It deserves a longer trial. |
| Pumps serve the lane that has waited longest, with or without polling all lanes | Mixed flood: 3 to 9% better. Flood: from 3% better to 5% worse. The first sender still finished with 60% of the step's results to come, so it did not do what it was for. |
| Prefetching none of the next packet, or only 2 KiB | from 5% better to 7% worse |
| Pumps that store past the caches | from 4% better to 3% worse |
| An eighth as many lazy acknowledgements | from 2% better to 4% worse |

## Still slow: results on both sides of 64 KiB

With `--result 30720`, a tenth of the results have 60 to 90 KiB. The step then takes twice as long as MPICH's, whose rendezvous is switched off, and did so before too.
On a Zen 5 it was 18.1 ms against 9.3. The collector spent 9.6 ms in 168 long receives, about one for each large result, since it fetches one at a time and waits for the sender.
Another 4.0 ms went into its own sends, against MPICH's 0.15, and its pool reached 39 MB: envelopes are urgent, and have it empty its inbox.

Two cures changed nothing, alone or together: pushing a large message when it leaves the queue, and letting envelopes wait for a brisk reader. In the run with both, two thirds of the large data still came in chunks,
and not on connections, so few messages could be pushed. With the faster copy of chunks in `22d7aba7` the step was still 2.0 times MPICH's.
The next things to try are to find why the collector has so few connections, and to fetch the data of queued envelopes ahead of their receives.
