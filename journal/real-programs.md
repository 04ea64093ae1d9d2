# Real programs: who holds up the slowest rank

## The problem
NAS LU, MG, FT and CG, SPECFEM2D and Devito ran at [0.85 times the best peer's speed](small-messages-on-lanes.md#what-is-left) on 4 nodes, and Devito's mode `full` at 0.68.
The aim was 0.97 for each and a mean of 1.1. Nobody had profiled them. The main job with halos of 1 MiB was at 0.94, and its aim was 1.1 too.

## Method
The host is a Zen 5 virtual machine that others were using. One core computed up to twice as slowly as the next, and whole runs differed by half.
So all builds and peers were started at once, and took turns on the same cores every 30 to 200 ms, while the others slept. A figure is then the trimmed mean of the ratios
of neighbouring turns. Two jobs of one build agree within about 3%, unless the hypervisor takes more than 2% of the time. Unless stated, there are 8 ranks as 4 nodes.

| Pattern | |
|---|---|
| halo | Each rank fills, swaps and checks three faces. One of its neighbours is in its own node. |
| overlap | The same, with 0.5 to 0.7 ms of work between the sends and the wait. Each rank has another amount. |
| late; long | About 1 ms, or 8 ms, of such work before the sends. |

## What the profile showed
Such a program runs at the pace of its slowest rank, which never waits. **Our threads interrupted just that rank,** because its neighbours' halos arrive while it still computes.
In 1,000 steps of Devito it lost its core 1,666 times, the fastest rank 427 times, and a slow rank of MPICH 4 to 17 times. There were three causes:

- The socket watcher woke every 1 to 4 ms, to ask whether the program was still polling.
- Once it was on, the progress thread switched it on again after each turn. Every push then woke two threads, and was copied once more as early data. Nobody was waiting for that.
- A neighbour in the same node *hurried* the rank after 50 µs, even if that had passed over the envelope in several calls.

## What each change gains
**The watcher** (fabbf73f) now sleeps on a timer that the program's polls push back. The program may stay away for 32 ms if the last message from each peer needed no answer, and otherwise for 2 ms.
The library's threads woke 6 to 11 times in those 1,000 steps, and not 370 to 2,879 times. Speed against Open MPI 4, or MPICH for the programs:

| | overlap, 140 kB | late | long | MG | CG, class B | Devito basic | diag | full | MG, 32 ranks | CG, 32 ranks |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 0.85 | 0.90 | 0.96 | 0.84 | 0.92 | 1.05 | 0.95 | 0.92 | 0.94 | 0.85 |
| after | 0.91 | 0.93 | 0.98 | 0.92 | 0.94 | 1.10 | 0.96 | 0.92 | 0.99 | 0.97 |

LU, FT and SPECFEM2D moved by 3% at most. The runs with 32 ranks also had the longer patience of the next section. With 8 ms in place of 32, the long pattern gained nothing.
Devito's figures include some Python in each turn, which draws them towards 1.

The price: a rank that has had only copied halos, and is then sent a longer or synchronous message while it computes, may answer after 32 ms and not 8. Unread data is also
acknowledged late, which would have slowed a drain. So the agent now asks the receiving ranks to read when the job stops.

**Envelopes of 64 to 256 KiB are answered at the end of any call** (a76b7b19). The neighbour then copies while this rank packs, and need not hurry it. Halos of 70, 140 and 250 kB went from 0.89,
0.88 and 0.96 to 0.96, 0.93 and 1.03, and the overlap on one node from 0.89 to 0.97. The late pattern lost 3 to 4%, and had gained 4% in an earlier session. MG and Devito did not move beyond the noise.

**Stolen time** was the largest loss of all, and explains the 0.68. While the hypervisor took 6% of the time, ranks gave up spinning, and MG ran at 0.6 to 0.7. That was mended in the rules for spinning.

## What failed
Commit 9a01288c has switches for most of these.

| Trial | Result |
|---|---|
| `vmsplice` and `splice`, to save the sender's copy and the kernel's clearing of pages | 0 to 50% slower from 300 kB to 4 MB, also on huge pages. With 32 ranks at 1 MiB it was within the noise. |
| no copy of a pushed message, which only locates its cost | 0 to 3% |
| that copy with streaming stores | Halos were 9 to 12% slower. |
| reading a neighbour into a small buffer, and streaming from there, to save one pass over memory | See below. |
| a patience of 2 ms before any halo's receiver is hurried | 3% in the late pattern, and nothing elsewhere |
| sending packets before the connections' turn | 6% for halos of 140 and 250 kB, but nothing once envelopes were answered earlier |
| frames of 512 KiB | A swap of 300 kB gained a third in one session, and one of 270 kB 6% in the next. Halos gained nothing, and it doubles a connection's memory. |
| 12 MiB for early data; a window of 600 KiB; no `TCP_QUICKACK` inside a frame | within the noise |
| 100 pauses between looks, for a rank on the other thread of the host's core | within the noise for programs, and up to 10% slower for halos |
| Intel's Poly1305 for the tags | 21.9 GB/s, just as its GMAC |

Huge pages for the program's own heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) made MG, CG and SPECFEM2D 4 to 6% faster. We did not make that a default: it has nothing
to do with messages, would help any peer as much, and changes how much memory a program uses.

## The roofline
In a step of Devito `full`, which takes 1.1 ms, the slowest rank sends and receives two faces of 128 KiB over TCP, and one within its node. The kernel's share is the same for every library.
We add four tags, 24 to 32 µs, and two copies, about 15 µs. **So on loopback, with a rank on every core, about 0.96 is the floor for such a program.** A mean of 1.1 would need
most of the slowest rank's time in MPI to vanish, and that time is nearly all the kernel's TCP. We gain only where messages stay in a node, or where small ones share a write.

On a Zen 3 a tag runs at about 6 GB/s, and is nearly all of the gap. On an idle one, against Open MPI 4:

| | halo, 50 kB | 140 kB | 500 kB | 1 MiB | 4 MB | overlap, 140 kB | late |
|---|---|---|---|---|---|---|---|
| with tags | 0.70 | 0.77 | 0.77 | 0.69 | 0.81 | 0.88 | 0.90 |
| without | 0.91 | 1.06 | 1.06 | 0.92 | 0.95 | 1.02 | 0.98 |

Only a faster tag would help there, and [we do not write our own](link-mac.md).

## Halos of 1 MiB
BOUNCE

## Where it stands
TABLES
