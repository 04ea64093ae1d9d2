# A dense alltoall goes through its machines in bundles

**Problem.** Blocks of over 256 bytes went between every pair of ranks. A message costs two agents and two wake-ups, whatever its size, and leaves a
channel behind. On 32,768 ranks that is a billion messages a call, and 23 MB of channels in each rank.

| Option, for S sites of L ranks | messages of a rank | copies of a byte | |
|---|---|---|---|
| direct | L S | 1 | stays for large blocks |
| Bruck's algorithm | log L S | half as many as that, most between machines | stays up to 256 bytes |
| one bundle for each pair of sites, through a courier at each end | 2 L + S / L | 3 | Not built. A bundle has L² blocks, so with 64 ranks it exceeds the scratch space at 256 bytes. |
| **swap within the site, then one bundle for each site to the same place there** | L + S | 2, of which one between machines | chosen |

Sites of unequal size need no special case: place q of a site is served by place q mod L of each other. The scratch space is bounded by dealing with a few
sites in each round. Two sites meet in the turn that is the sum of their numbers, so `MPI_IN_PLACE` needs no copy.

## Figures

`bench/growth alltoall:BYTES` on 16 cores, which the ranks share. Times are in ms, the median and range of three alternating runs. No job with a core
for each rank was large enough to use it.

| ranks as nodes | bytes | before | after | gain | the agents' time fell by |
|---|---|---|---|---|---|
| 130 as 65 | 400 | 27.3 (23.5 to 29.6) | 19.2 (17.7 to 20.0) | 1.4 | 1.4 |
| 200 as 3 | 300 | 28.8 (27.9 to 29.2) | 18.8 (16.9 to 19.8) | 1.5 | 2.6 |
| 200 as 3 | 1,500 | 38.7 (38.6 to 44.3) | 33.1 (32.2 to 35.1) | 1.2 | 1.6 |
| 200 as 3, still direct | 3,000 | 53.6 (52.6 to 56.4) | 58.1 (52.6 to 65.3) | 0.9 | 1.0 |
| 650 as 20 | 700 | 241 (232 to 244) | 103 (103 to 113) | 2.3 | 2.7 |
| 650 as 20 | 3,000 | 551 (530 to 562) | 442 (405 to 454) | 1.2 | 1.7 |
| 1,024 as 16 | 512 | 597 (560 to 645) | 287 (277 to 290) | 2.1 | 3.0 |
| 1,024 as 16 | 2,048 | 1,341 (1,272 to 1,417) | 1,032 (997 to 1,070) | 1.3 | 2.5 |

## Where it lost

Commit 6eb8f449 has it at every size, with `ALGO=1`.

- **Small teams.** With 16 ranks as 4 nodes, on cores of their own, 1 KiB took 85 µs against 68. With 64 as 8 it was level. So it starts at 128 ranks.
- **Large blocks.** At 4 KiB it was level, and at 8 KiB 10% slower.
- **A fixed limit of 4 KiB** was the first rule. It cost 15% with 200 ranks as 3 nodes at 3,000 bytes, and with 768 as 2 at 1 KiB. A round there held only one or two
  sites, so the swap within the site was repeated and saved no message. The rule now weighs the share of messages saved against the extra copy.
- **Up to 256 bytes** it beat Bruck's algorithm by 1.1 to 1.6 times at 64 and 256 bytes, but lost by up to 1.3 at 8 bytes, and by 2.5 with two ranks on a node. Choosing by length
  would need the comparison below, which is a third of such a call. So nothing changed there.

## Ranks that disagree

The length now decides the algorithm and its rounds, so ranks with 2 KiB and 8 KiB would wait for ever, where they used to get an error. A team that may go by
sites therefore first compares its lengths in a short allreduce, and then every rank gets an error. Direct alltoalls in such a team pay for that too, which was within
the noise of the runs above. Ranks on both sides of 256 bytes may still wait, as before.

The simulator's jobs are too small to choose this algorithm. The unit tests run it with random sites, rounds and orders of delivery, and `e2e.growth` on real processes.
