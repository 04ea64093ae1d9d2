# Small halos in a young job, and where two light steps go

## The problem

With 32 ranks as 4 nodes the survey's halo of 500 bytes took [1.9 times MPICH's time](speed-of-the-second-release.md#the-costs), and 1.6 times that of bd9037a ("old").
We suspected ranks that contend for a lane's socket. **About half of the gap is page faults in the job's first 170 rounds,** which is when the survey times that row.
Spreading them out gains about a tenth there. The rest of the gap remains, and so do the misses of the light job and of 16 ranks as 16 nodes.

All times are µs, on a Zen 5 virtual machine with nodes on loopback and every answer checked. Nothing here was run on the Zen 3. MPICH is 4.0.2.

## A job from its first round

Each rank swaps 504 bytes over six faces, of which two are on other nodes. These are the second of two runs of "before" (b3f35a8d), one each of old and MPICH, and the first of three later ones of "now".

| rounds | 33 to 64 | to 128 | to 256 | to 384 | 769 to 1,024 | 3,329 to 3,840 |
|---|---|---|---|---|---|---|
| before | 63 | 62 | 45 | 38 | 39 | 35 |
| its faults in a round, on all ranks | 127 | 126 | 50 | 13 | 11 | 0.6 |
| **now** | 54 | 46 | 46 | 47 | 41 | 39 |
| its faults | 46 | 41 | 28 | 23 | 18 | 2.1 |
| old | 49 | 47 | 48 | 30 | 47 | 86, after 31 |
| its faults | 72 | 72 | 66 | 0.4 | 0 | 0 |
| MPICH | 41 | 29 | 30 | 30 | 29 | 29 |

An inbox was rewound after 512 KiB, which is 170 such rounds. Until then each round met a new page, and its reader and every writer faulted on it. Some also slept, probably for the page's lock.
The 11 to 13 faults that go on until round 1,000 fit the first lap of the lanes' rings, and cost 2 to 3.

So of the early 62, MPICH needs 29, faults take about 25, and 8 remain for good. That last part is [two messages at 3 to 4 over bare TCP](small-exchanges.md#what-is-left).
A swap of 8 bytes has few faults, and takes 15 against old's 11 from its first hundred rounds on. That is UDP's advantage, as the same entry shows.

## The change

The inbox's lap now begins at one page, and grows by one at each rewinding, up to the same 512 KiB (8267fb10). A long job has all the faults that it had, spread over an inbox's first 32 MiB. A short one never has most of them.
Laps that stay short [had lost before](latency.md#later-rewinding-sooner-or-never-and-openssls-gmac).

The survey's rows, from one build with a switch, as medians and ranges of five or nine alternating runs:

| | as before | **one page a lap** | four pages | old | MPICH |
|---|---|---|---|---|---|
| 32 as 4: halo of 500 bytes | 62.9 (61 to 97) | 55.8 (53 to 108) | 57.7 (57 to 115) | 41.7 (35 to 50) | 35.5 (33 to 42) |
| swap of 8 bytes | 17.1 (16 to 18) | 18.5 (17 to 21) | 17.2 (16 to 21) | 11.5 | 13.5 |
| 8 as 1: ping-pong of 1,000 bytes | 0.99 | 1.02 | 1.02 | | |
| stream of 16 KiB | 2.30 | 2.43 | 2.41 | | |
| swap of 16 KiB | 5.01 | 4.78 | 5.00 | | |

An earlier, noisier series of five had that halo at 86 before and 53 now. **The cost** is that rounds 250 to 4,000 take up to a tenth longer, and rows in one node may lose 3 to 6%, which is within their ranges.
The light main job with 16 as 4 and the defaults with 16 as 16 moved by 1% or less.

## Where the steps go

A wrapper timed each call of the first collector, while live jobs took turns. Nobody was late. A receive of over 8 counts as long: it waits, or reads sockets.

| | light, 32 as 4 | floor | gap | defaults, 16 as 16 | MPICH | gap | floor |
|---|---|---|---|---|---|---|---|
| arithmetic and halo | 50 | 49 | 1 | 473 | 433 | 40 | 436 |
| its own sends | 25 | 6 | 19 | 25 | 19 | 6 | 4 |
| short receives | 58 | 47 | 11 | 34 | 12 | 22 | 20 |
| long receives | 17 | 15 | 2 | 214 | 172 | 42 | 176 |
| the program's checks | 54 | 57 | -3 | 32 | 31 | 1 | 31 |
| the sum | 27 | 17 | 10 | 58 | 109 | -51 | 111 |
| **the step** | 237 | 194 | 43 | 861 | 796 | 65 | 782 |

The parts are trimmed means, and explain 40 of the 43 and 60 of the 65. Both are of code from before sends to oneself went straight into the pool.

**The light job** loses most in the collector's own sends, which MPICH takes 23 for too. Its halo is level with the floor's, so faster small exchanges would not help this collector.

**With 16 nodes** the sum's gain is probably only the collector coming last. In a second series the step was 862 against 824, with 30 lost in the halo, 6 in the sends and 58 in the receives, and 71 gained in the sum.
Delivering a rank's own packets straight to their receives could save about the 22 of the short receives, and **was not built.** Tags cost 16 to 20. Without both we would be level in the second series, and 3% behind in the first.

## What failed

The switches are in 1ef0ecb6. Each figure is a step's time over that of the job without the switch. The light job's are all within about 8% of noise between jobs.

| Trial | 16 as 16 | light, 32 as 4 |
|---|---|---|
| no tag over payloads, as a bound | 0.98 | 1.02 |
| an allreduce by doubling between nodes of one rank | 1.01 | |
| rings of 128 KiB and windows of 60, to stay in the cache | 1.08 | |
| peeking at long reads too | 1.03 | 1.07 |
| no yield in a spin | 1.02 | 1.08 |
| no holding of a row's sends | 1.13 | 1.07 |
| a sender itself writes its first packet on every lane | | 1.05 |

The last left the small halo at 35 to 46, as it was. So handing packets to helpers is not what slows it.
