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

## Later: 1 MiB on 32 ranks as 4 nodes
Here 36 processes share 32 cores, so all of them sleep when they wait. Means in ms, two runs each, taken in turn
with about 10 other processes running:

| | allreduce | broadcast | allgather |
|---|---|---|---|
| before | 4.0, 4.5 | 3.7, 3.8 | 52, 53 |
| after, with the faster tags of [link-mac.md](link-mac.md) | 3.3, 4.1 | 2.1, 2.2 | 42 to 50 |

**Broadcast.** A trace of every packet showed about 0.7 ms for each hop of the chain. Each piece waited for its
envelope to cross and its pull to come back, and the rank that had to send the pull was busy waking its seven
neighbours, at 3 to 60 µs each. Now pieces cross at 64 KiB, which needs no rendezvous. Sending them unasked would
let a long broadcast flood a late rank's pool, so the receiver invites them; all hops do that at the same time.
Within a site, pieces of 128, 256 and 512 KiB took 3.0, 2.7 and 2.6 ms on a busy machine; 256 was kept so that
messages of half a MiB still overlap. A root that feeds all three other sites itself was as fast as the chain on
loopback (2.3 against 2.2 to 2.9), but would be three times as slow on a real network.

**Allgather.** All seven neighbours read each lot from the site's first rank, and 5% of the profile was their
spinning on its page-table lock. With a ring for each place they read from different ranks, and crossing starts at
once instead of after the swap. A rank takes one block at a time, since it serves no chunks while it copies. With
8 MiB of standing credit instead of 2 it took 36 ms; that was not adopted, because credit bounds the time of a
drain.

**Allreduce.** The guess was that ten rounds of sleeping and waking were the cost, so rounds were widened to four
in all. It helped less than hoped: nothing outside the noise on the quieter machine (3.6 either way), and 4.4
against 4.7 ms over four runs on a busy one. In a trace of the ten rounds, two thirds of the time lay in the crossing,
where each agent sends and receives 1.5 MiB.

**No gain that showed:** waking the agent as soon as a large packet is in the outbox.
