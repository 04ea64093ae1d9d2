# How many peers a rank connects to

## The problem
With 32 ranks as 4 nodes, NAS FT's alltoall has blocks of 512 KiB for 24 ranks on other nodes. A rank had only 12 connections each way, so half of them went
as chunks on lanes, which copy each byte three more times. Such an alltoall ran at 0.7 of Open MPI's speed. Our earlier runs had 8 ranks, and never met the limit.

## The trial
Every turn fills new blocks and checks all that arrive. The jobs [took turns on the same cores](real-programs.md#method), and the switches are in 7558d3e6.
Figures are speeds against Open MPI 4, in two series on a Zen 3 and one on a Zen 5.

| | 32 as 4: blocks of 40 kB | 128 KiB | 512 KiB | 16 as 16: 40 kB | 128 KiB | 512 KiB |
|---|---|---|---|---|---|---|
| 12 connections | 0.73, 0.74 | 0.83, 0.83 | 0.68, 0.72 | 0.73 | 0.69 | 0.60 |
| **one for every peer** | 0.92, 1.04 | 0.98, 0.96 | 0.81, 0.85 | 0.77 | 1.00 | 0.83 |
| that, without tags, which only locates their cost | 1.02, 1.12 | 1.05, 1.01 | 0.88, 0.95 | 0.93 | 1.06 | 0.86 |
| 12 connections, and two peers at a time | | | | 0.61 | 0.75 | 0.64 |
| one for every peer, and two at a time | | | | 0.74 | 0.92 | 0.79 |
| MPICH 4 | 1.16, 1.13 | 1.18, 1.01 | 0.87, 0.90 | 0.97 | 1.09 | 0.84 |

## The choice
The limit is now 26 (3974a1b7), which is the number of neighbours in a grid of three dimensions. An alltoall with more remote peers still sends the others' blocks as chunks.

It costs a rank that has so many peers up to 28 more descriptors, 7 MiB, and the kernel's buffers for those sockets.

Each connection may also [always have 32 KiB in flight](flight-limit.md), and a recovery waits for that. For 8 ranks that is now up to 6.5 MiB a machine and not 3, or 55 ms and not 25 at 1 Gbit/s.
The chunks that it replaces were in flight too. [That was measured later, and cured](#recoveries-on-a-near-but-slow-network). On our 48 machines, whose round trips take 3 ms, recoveries had
no slack. So the limit stays at 12 until one of the rank's connections has shown a round trip of 0.5 ms or less.

## Recoveries on a near but slow network
Four network namespaces with 8 ranks each sat behind ports with a rate limit and deep queues, on 8 cores of a shared Zen 5. Thirty ranks did alltoalls and checked every word, while a pair overflowed a pool of 4 MiB five times a second.
The program is in 605176fd. A cell has the median and the longest of 38 recoveries in ms, for each of two alternating runs.

| rate, block | `bd9037a` | 26 connections | **sharing their least flight** (8cc084a9) |
|---|---|---|---|
| 1 Gbit/s, 512 KiB | 6, 131; 3, 166 | 27, 52; 27, 67 | 10, 30; 11, 30 |
| 1 Gbit/s, 128 KiB | 7, 54; 7, 55 | 33, 111; 27, 97 | 11, 21; 11, 26 |
| 300 Mbit/s, 300 kB | 5, 153; 5, 167 | 6, 245; 5, 176 | 5, 88; 4, 163 |
| over 100 ms, of about 228 | 8 | 6 | 1 |
| an alltoall of the first row, ms | 1,163; 1,123 | 1,159; 1,051 | 943; 942 |
| of the second | 263; 252 | 231; 264 | 215; 218 |

So the wider limit made the median four times as long or more, and the first release also broke the promise, probably by a new connection's first budget of 512 KiB.

**The rule:** once one of a rank's connections is near, they all share four times 32 KiB, and a new one's first budget shrinks alike. For 8 ranks that is 1 MiB, or 8 ms at 1 Gbit/s.
In shorter runs of the first row, sharing four gave 11, 32 and 11, 28; two gave 11, 36 and 9, 30; and one gave 11, 17. We chose four, which leaves halos in two dimensions as they were. The other rows were not tuned on.
Distant networks keep 32 KiB each, because [less than a packet in flight is slow there](flight-limit.md#the-question-for-real-machines).

The median stays above `bd9037a`'s. It is now near the 8 ms that the limit aims at, and the alltoall is a sixth shorter. At 300 Mbit/s one recovery still took over 100 ms, and we did not trace it.

On loopback, with 16 ranks as 16 nodes on a busy host, an alltoall of 40 kB took 0.86, 1.02 and 1.10 ms with the rule, against 0.89, 1.28 and 1.04. One of 512 KiB took 12.7, 13.4 and 14.4 against 13.9, 12.0 and 12.9.
That is level within a noise of about a tenth.

## What is left
A block of over 256 KiB needs a clear-to-send and a "fetched" frame. In a trace of blocks of 512 KiB, writing those took 5% of the time, and reading them and the frames' headers, with
TCP's acknowledgements, 6 to 8%. Pushing several frames would save the first of them. It changes the protocol, and was not built.
