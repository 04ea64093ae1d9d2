# Collectives of small teams between machines

Times are µs, with a rank on each core and nodes on loopback. Rows are those of `bench/survey`, which checks every answer and moves the root in each call.
The runs on the Zen 5 used a copy of it with a warm-up, a dense alltoallv and any number of ranks. **Nothing here ran on a real network.**

## The problem

The collectives of 8 ranks as 4 nodes ran at 0.85 of the best peer's speed. Of the shapes that nobody had tuned, 6 as 3 ran at 0.98 and 15 as 5 at 0.92,
but 7 as 7 at 0.66 and 16 as 16 at 0.52. One rank on each machine is the shape of a threaded program, and of every column of a grid.

**The roofline.** A short message between nodes costs its two ends about 12 µs of processor time, nearly all in the kernel, whatever it holds. So a short
collective takes 12 µs for each write of its busiest rank, and one in which all hear from all needs log₂ S of them on S machines. Our trees made 6 on 16 machines,
an alltoall 15, and a long reduction compared its lengths first. From 16 KiB on the bytes count, and each is tagged at both ends and copied for a resend.

## What each change gains

One job flipped each switch 11 times, and took a trimmed mean. That was on a shared Zen 5, where equal settings differ by up to 10%, and in a few rows by more.
Commits 8ee99b80 and 80805a45 have the switches.

| | bytes | 8 as 4 | 8 as 8 |
|---|---|---|---|
| Short blocks of an alltoall go as *parcels* along the allreduce's tree | 8; 1,000; 4,000 | 54 to 32; 64 to 43; 70 to 57 | 94 to 54; 108 to 69; 115 to 79 |
| the same for a sparse alltoallv | 8 | 56 to 37 | 98 to 57 |
| A reduce-scatter halves into its shares, for any shares and number of ranks | 16,384; 100,000 | | 149 to 57; 219 to 101 |
| and in rounds of two blocks, not four | 8; 100,000 | 50 to 39; 96 to 85 | 63 to 47; 121 to 101 |
| A reduce keeps to the tree | 16,384; 100,000 | level; 180 to 91 | 128 to 46; 267 to 139 |
| A broadcast goes whole down a binomial tree, now that such messages are pushed | 100,000; 260,000 | 109 to 88; 228 to 187 | 195 to 136; 361 to 288 |
| An allreduce swaps whole vectors for longer | 30,000 and 50,000 | 105 to 71 | 210 to 160 |
| A long one halves in pairs between machines | 100,000; 262,144 | 158 to 134; 286 to 235 | level |
| An allgather doubles, and has no ring | 16,384 | | 250 to 141 |
| A scatter begins behind its root. This helps only where the root moves | 50,000 | 95 to 72 | 88 to 48 |

All the rounds follow one `Butterfly`, whose blocks are those of [the order of combining](collective-order.md), so no bit has changed. Up to 16 sites now double along it.

A row of `MPI_Iallreduce`s had gone from 7 to 21 a call, probably because a rank now writes its own first packet. Such a start may now be
[held](small-messages-on-lanes.md) if an older one is unfinished, which gives 8 (5056f81f). Only the survey's row guards that.

## Where it stands

Geometric means of speeds against the best peer in each row, from medians of three alternating turns. The number of rows under 0.5 is in brackets.

| An idle host, 6aaae08d, against Debian's MPICH and Open MPI in one setting each | rows | old collectives | new |
|---|---|---|---|
| 8 as 4, all forms | 114 | 0.76 (11) | 0.77 (13) |
| of those, the nonblocking | | 0.71 | 0.71 |
| 32 as 4, blocking, at 8, 16,384 and 100,000 bytes | 30 | 0.89 (4) | 0.92 (4) |
| 30 as 5 | 30 | 0.76 (5) | 0.82 (4) |
| 8 as 8 | 30 | 0.53 (14) | 0.65 (6) |
| 16 as 16 | 30 | 0.50 (14) | 0.61 (11) |

| The shared Zen 5, f08ce49d, against MPICH 4. This includes other changes to lanes | rows | ab0227f3 | new |
|---|---|---|---|
| 8 as 4, all forms, also against Open MPI 5 | 124 | 0.94 (7) | 0.98 (7) |
| of those, the nonblocking; with 500 µs of work to overlap | | 0.90; 0.85 | 0.90; 0.89 |
| 15 as 5 | 34 | 0.98 (3) | 1.01 (2) |
| both columns of 16 as 8, at once | 34 | 0.59 (14) | 0.73 (6) |
| 8 as 8 with a fixed root and a barrier after each call: broadcast, reduce, scatter | 9 | 0.59 (2) | 0.69 (2) |

**So the aims of 1.15, of 1.0 for nonblocking ones, and of no row under 0.5 are all missed.** One rank on each machine gained a fifth, and four nodes hardly anything.

The idle host showed losses, which f08ce49d is meant to take back. We could not measure there again.
- A reduce-scatter of 8 bytes on 30 as 5 went from 64 to 119, since every rank now crossed. Short ones are back on the tree, except where a site has one rank.
- Long blocks wait for the parcels, which took a sparse alltoallv of 16 KiB on 8 as 4 from 85 to 103. So few ranks now give parcels up once a block is long.
- An allreduce of 3 MB went from 4,142 to 5,080, so full segments keep their wide rounds. A reduce-scatter of 3 MB went from 1,968 to 2,812. That was left, since it is level
  on the Zen 5, and unchanged rows of that size moved by a fifth.

## What failed

| Trial | Result |
|---|---|
| Doubling, for the main job with 16 as 16 | The allreduce went from 114 to 93, and MPICH's takes 65. But a step took 963 to 1,069 against 973 to 1,042 in five turns, and MPICH's 779 to 909. The gap is not in the allreduce's writes. |
| Long blocks sent beside the parcels, under a second tag, with receives withdrawn if nothing comes | A dense alltoallv of 16 to 50 kB lost 5 to 37%, and a sparse one gained 5 to 26%. So they follow the parcels, and a team that finds many goes without for 128 operations. |
| Two rounds among four sites, and not one | An alltoall of 8 bytes: 40 against 32 |
| Synchronous sends, which spare the kept copy | Up to a fifth slower at 50 kB, and mixed at 256 KiB |
| An alltoall by sites, on 8 and 16 ranks | Level at 4 kB, and up to 1.7 times slower beyond |
| An alltoall in pairs; two peers at a time; the far ones first | Level; up to 2.4 times slower; about 4% faster |
| A reduce in pieces of 64 KiB | 107 against 91 whole |
| A binomial tree for short broadcasts | 27 against 35 on 8 nodes. Not kept, since it has more crossings, which a real network would feel. Doubling among 9 to 16 sites has one more too. |

## What keeps rows under 0.5

- **A sparse alltoallv of up to 100 kB,** at 0.2 to 0.5. A rank that expects nothing must be told if something is sent, so each has to hear from all, where a peer hears
  from two neighbours. With short blocks it now takes 34 where our barrier takes 30, MPICH's barrier 27 and its alltoallv 13. Only giving up
  [that promise](bugs/alltoallv-empty-block-hangs.md) would reach 0.5. Nonblocking uneven ones use no parcels: they end in no common order, so the team could not agree that it is dense.
- **Any collective of 16 to 260 kB,** on the idle host and with one rank on each node: alltoall, allgather, broadcast, scatter and the reductions are at 0.4 to 0.6. The alltoall sends each block
  once and directly, and takes 273 against 129 for 16 KiB on 8 as 8. So this is the cost of a message, and no schedule that we tried hides it. From 16 ranks on, a root also has more peers than its 12 connections.
- **A persistent allreduce of 100 kB,** at 0.46, and twice the time of a blocking one. Each run first draws its turn for scratch space, in a barrier and a broadcast. That explains about half of the difference. We did not look for the rest.
- **An alltoall of 100 kB in both columns of 16 as 8** took 1,755 to 3,519, before and after. An alltoallv of the same blocks took 513 later in the job, so it was probably timed while its connections were being dialled.

## Ranks that disagree

Each new threshold lets ranks with very different lengths choose different algorithms, and so wait where they used to get an error. For an alltoall and a reduce, some rank is still told,
which by default ends the job: the ranks on the tree find a block that is no parcel, and a long reduce now compares its lengths along the short one's tree, so its root always hears of it.
Up to 64 or 128 KiB, only the ranks above the mistake are told in a reduce, where all were. A broadcast whose ranks lie on both sides of 256 KiB may wait.
A reduce-scatter's messages carry the length and a fingerprint of the shares.
