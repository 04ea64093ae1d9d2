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

That brought a cliff, which the survey found: for 64 ms after a long message, small halos took up to three times as long. Each call set the timer to 32 ms as it polled, and back to 2 as it left.
A poll now keeps the 2 ms while a sender may be waiting (a8a9447f). Two ranks that swap 2 MiB and then 20 small halos, 200 times, set it 226 to 297 times and not 8,400. On a busy host such a halo took 15.3, 19.1 and 17.8 µs,
against 24.5, 23.0 and 22.2, and ab0227f3's 18.9, 15.2 and 19.8. A call that polled during a transfer still set it twice, [until later](survey-fourth-pass.md#what-each-change-gains-by-itself).

LU, FT and SPECFEM2D moved by 3% at most. That count and the runs with 32 ranks also had the longer patience of the next section. With 8 ms in place of 32, the long pattern gained nothing.
Devito's figures include some Python in each turn, which draws them towards 1.

The price: a rank that has had only copied halos, and is then sent a longer or synchronous message while it computes, may answer after 32 ms and not 8. Unread data is also
acknowledged late, which would have slowed a drain. So the agent now asks the receiving ranks to read when the job stops.

**Envelopes of 64 to 256 KiB are answered at the end of any call** (a76b7b19). The neighbour then copies while this rank packs, and need not hurry it. Halos of 70, 140 and 250 kB went from 0.89,
0.88 and 0.96 to 0.96, 0.93 and 1.03, and the overlap on one node from 0.89 to 0.97. The late pattern lost 3 to 4%, and had gained 4% in an earlier session. MG and Devito did not move beyond the noise.

**Stolen time** was the largest loss of all, and may explain the 0.68. While the hypervisor took 6% of the time, ranks gave up spinning, and MG ran at 0.6 to 0.7. It is [mended](stolen-time.md).

## What failed
Commit 9a01288c has switches for most of these.

| Trial | Result |
|---|---|
| `vmsplice` and `splice`, to save the sender's copy and the kernel's clearing of pages | 0 to 50% slower from 300 kB to 4 MB, also on huge pages. With 32 ranks at 1 MiB it was within the noise. |
| no copy of a pushed message, which only locates its cost | 0 to 3% |
| that copy with streaming stores | Halos were 9 to 12% slower. |
| reading a neighbour into a small buffer, and streaming from there, to save one pass over memory | See below. |
| a patience of 2 ms before any halo's receiver is hurried | 3% in the late pattern. It ended the last wake-ups in Devito, up to one in a step, but left its speed at 0.92. |
| sending packets before the connections' turn | 6% for halos of 140 and 250 kB, but nothing once envelopes were answered earlier |
| frames of 512 KiB | A swap of 300 kB gained a third in one session, and one of 270 kB 6% in the next. Halos gained nothing, and it doubles a connection's memory. |
| 12 MiB for early data; a window of 600 KiB; no `TCP_QUICKACK` inside a frame | within the noise |
| 100 pauses between looks, for a rank on the other thread of the host's core | within the noise for programs, and up to 10% slower for halos |
| Intel's Poly1305 for the tags | 21.9 GB/s, just as its GMAC |

Huge pages for the program's own heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) made MG, CG and SPECFEM2D 4 to 6% faster. We did not make that a default: it has nothing
to do with messages, should help any peer as much, and changes how much memory a program uses.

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
With 32 ranks as 4 nodes on a Zen 3, whose host kept the cores waiting for 8% of the time. One session, taking turns with Open MPI 4:

| as it is | a patience of 2 ms | that, with no tags | with `vmsplice` | streaming from a buffer of 128 KiB; of 256 |
|---|---|---|---|---|
| 1.00 | 0.97 | 1.07 | 1.02 | 1.11; 1.03 |

A busy host favours us, so the first figure shows no gain over 0.94. **The aim of 1.1 is missed.** Both libraries spend their time in the same copies and in the program, as [halos](halos.md) found.
Streaming might reach it on that processor. But it lost 5% on one node there, and 4% on 8 cores of the Zen 5, and we had no second session to confirm the gain, so it was not kept.

About 40% of the processor time is waiting, with both libraries, since an inner rank has four faces and a corner two. A waiting sender could write its face into such a rank's buffer.
By the profile's costs that would gain some 7%. It was not built.

## Where it stands
Commit 86f4ab6b. Each program's own time in seconds, from whole runs in turn, on 8 cores of the Zen 5 while its others ran tests. Speed is the best peer's median over ours.
Each peer had the first of its settings in `bench/driver`. NAS verified itself, and the other programs' answers agreed. Devito had a grid of 128³ and 1,000 steps. We have its mpi4py only for MPICH 5,
with which SPECFEM2D dies of SIGFPE.

| 8 ranks as 4 nodes | Sluice | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | speed |
|---|---|---|---|---|---|---|
| LU, class A | 3.53, 3.49, 3.48 | 3.46, 3.98, 3.40 | 3.53, 3.57, 3.56 | 4.35, 3.61, 3.81 | 4.24, 4.46, 3.86 | 0.99 |
| MG, B | 0.61, 0.71, 0.60 | 0.68, 0.67, 0.57 | 0.62, 0.80, 0.59 | 0.60, 0.64, 0.58 | 0.69, 0.72, 0.60 | 0.98 |
| CG, A | 0.139, 0.140, 0.130 | 0.129, 0.154, 0.116 | 0.134, 0.129, 0.125 | 0.134, 0.140, 0.124 | 0.150, 0.155, 0.140 | 0.92 |
| FT, A | 0.45, 0.41, 0.40 | 0.38, 0.42, 0.37 | 0.44, 0.39, 0.40 | 0.97, 0.38, 0.54 | 0.52, 0.43, 0.36 | 0.93 |
| SPECFEM2D | 1.86, 1.87, 1.75 | 1.85, 1.87, 1.70 |  | 1.87, 1.84, 1.72 | 1.98, 1.97, 1.63 | 0.99 |
| Devito basic | 1.17, 1.28, 1.01 |  | 1.28, 1.18, 1.38 |  |  | 1.10 |
| Devito diag | 1.06, 1.01, 0.90 |  | 1.16, 0.89, 0.87 |  |  | 0.88 |
| Devito full | 1.05, 1.08, 0.98 |  | 1.14, 0.86, 0.91 |  |  | 0.86 |
| geometric mean | | | | | | **0.95** |

| 8 ranks on one node | Sluice | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | speed |
|---|---|---|---|---|---|---|
| LU, class A | 2.91, 3.01, 3.51 | 3.08, 3.00, 3.07 | 3.19, 3.15, 3.18 | 3.43, 3.33, 3.34 | 3.37, 3.57, 3.76 | 1.02 |
| MG, B | 0.68, 0.63, 0.70 | 0.70, 0.64, 0.60 | 0.70, 0.64, 0.61 | 0.65, 0.66, 0.60 | 0.61, 0.82, 0.62 | 0.91 |
| CG, A | 0.104, 0.120, 0.103 | 0.113, 0.110, 0.116 | 0.122, 0.141, 0.129 | 0.136, 0.127, 0.148 | 0.140, 0.133, 0.120 | 1.08 |
| FT, A | 0.38, 0.37, 0.37 | 0.36, 0.38, 0.37 | 0.41, 0.39, 0.42 | 0.37, 0.36, 0.35 | 0.35, 0.35, 0.36 | 0.95 |
| SPECFEM2D | 1.28, 1.70, 1.51 | 1.50, 1.71, 1.72 |  | 1.68, 1.68, 2.16 | 1.55, 1.68, 2.14 | 1.11 |
| Devito basic | 0.80, 0.72, 0.96 |  | 1.20, 1.03, 1.08 |  |  | 1.34 |
| Devito diag | 0.74, 0.63, 0.96 |  | 0.87, 0.83, 0.84 |  |  | 1.15 |
| Devito full | 0.87, 0.76, 1.16 |  | 0.86, 0.80, 0.85 |  |  | 0.97 |
| geometric mean | | | | | | **1.06** |

**The aim is met on one node, and missed on four.** Taking turns within a run, Devito `full` has 0.92 to 0.94 there, and MG 0.91 to 0.93.

**We have no such table for 32 ranks,** since other work never left all the cores for long enough. These figures are from the first change alone, with the longer patience, by taking turns
against MPICH 4 and Open MPI 4 in one session. They cover only a part of each run, so no answer was checked.

| 32 ranks as 4 nodes | LU, A | MG, B | CG, B | FT, B | SPECFEM2D |
|---|---|---|---|---|---|
| speed | 1.02 | 0.99 | 0.97 | 0.89; 1.05 against Open MPI later | 1.15 |

Single whole runs of 86f4ab6b beside another job gave 1.30 for LU, 1.28 for FT and 1.81 for SPECFEM2D against MPICH, with right answers. They show only who suffers more from a rival.
Open MPI 4 did not finish LU there, and Devito was not compared.
