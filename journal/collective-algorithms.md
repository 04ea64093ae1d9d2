# Choosing the collectives' algorithms (2027-01-04)

All figures are from one 32-core machine that other work was loading, with 10 to 40 runnable processes. Peers
that spin suffer most from that, so the comparisons with them are only rough. Nothing here was measured on real
machines. Where two figures are given they are two runs; each is the 10th percentile of many batches.

## Coroutines
Each algorithm is written once, as a loop that waits, and serves blocking calls, nonblocking ones and the
simulator. The worry was their cost on a one-float allreduce. With frames from a pool, the collective code is
about 8% of the profile on 4 ranks; the rest is mostly spinning and the inbox ring. Hand-written state machines
were therefore not tried.

| one float, one machine, µs | Sluice | Open MPI | MPICH |
|---|---|---|---|
| 2 ranks | 0.41 | 0.72 | 1.25 |
| 8 ranks | 2.36, 2.12 | 2.11, 1.41 | 2.90, 1.80 |
| 16 ranks | 2.85 | 3.21 | 4.21 |

## Within a machine: doubling, the tree or halving

| µs | 4 B doubling | 4 B tree | 8 KiB doubling | 8 KiB tree | 8 KiB + 8 B, unsplit halving |
|---|---|---|---|---|---|
| 8 ranks | 1.8 | 2.4 | 9.7 | 16.7 | 13.7 |
| 12 ranks | 3.1 | 4.7 | 12.6 | 26.0 | 15.2 |
| 16 ranks | 3.5 | 4.8 | 16.6 | 27.2 | 24.8 |

Doubling stays, up to 16 ranks and 8 KiB.

## The radix among machines

| 8-byte allreduce, µs | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| 512 ranks as 64 nodes | 1,891, 1,902 | 1,307, 1,325 | 1,262, 1,302 | 1,160, 3,110 |
| 8 ranks as 8 nodes | | 26, 27 | 36, 35 | |

The first guess was 8. With 4, small jobs end in a top level whose ranks exchange directly, and large ones lose
nothing that shows; a narrow tree also suits a network that charges for each peer heard from. So it is 4.
With radix 8, Open MPI over TCP took 11.5 ms for the allreduce on 512 ranks where Sluice took 2.0 (means).

Runs of 16 ranks as 16 nodes could not be used: 32 processes spin on 32 cores, and with any other load an
allreduce went from 41 µs to several ms, whatever the radix.

## The size of a broadcast's pieces
1 MiB to 32 ranks as 4 nodes took 5.8 ms in pieces of 64 KiB, 4.2 in 128 KiB, 3.7 in 256 KiB and 4.1 whole.
Pieces of 64 KiB go through the inbox and are copied twice. The other differences are within the noise, and 128
KiB stays because it fills a long chain sooner.

## Bounding how far a rank runs ahead
Making every k-th operation's sends synchronous was considered and not built. If a program alternates between
roots, the k-th operation can always be one that does not wait for the slow rank. A barrier before every 128th
has no such gap.
