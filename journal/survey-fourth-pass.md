# The survey's fourth pass

[The third](calls-in-a-node.md#where-the-survey-stands) left 15 rows under half the best peer's speed. Times are µs for 8 ranks on 8 cores of a Zen 5 virtual machine whose other cores were busy,
as medians of three to seven runs in turn, unless it says otherwise. Nodes are on loopback. Compare only within a row.

## Where the survey stands

`bench/survey`: 229 rows in each shape, in three alternating turns, as speeds against the best of Open MPI 4 and 5 and MPICH 4 and 5 in each row. Each peer had one setting on four nodes. On one node
Open MPI 5 had two, and on the Zen 3 all had. The two shapes ran side by side. The Zen 3 was otherwise idle, and its commit lacks the change to `MPI_Testsome` below, and the last ones to lanes and connections.

| | Zen 5, 9a9577b4: 1 node | 4 nodes | Zen 3, e5ef791d: 1 node | 4 nodes | aim |
|---|---|---|---|---|---|
| geometric mean | **1.46** | **0.96** | **1.30** | **0.87** | 1.15 over both |
| each turn | 1.48, 1.47, 1.38 | 0.96, 0.95, 0.97 | 1.42, 1.31, 1.15 | 0.83, 0.88, 0.86 | |
| rows under 0.5 | 0 | 7 | 1 | 12 | 0 |
| nonblocking collectives | 1.59 | 0.87 | 1.51 | 0.82 | 1.0 |
| each turn | 1.61, 1.60, 1.46 | 0.89, 0.86, 0.87 | 1.57, 1.63, 1.30 | 0.82, 0.81, 0.80 | |
| with 500 µs of work to overlap | 0.96 | 0.88 | 1.05 | 0.89 | |
| ping-pong, 8 bytes | 0.87 | 0.88 | 0.93 | 0.79 | 0.8 in a node |
| `MPI_Test` of a null request; of a pending one | 0.88; 2.29 | 0.88; 0.89 | 0.74; 1.93 | 0.91; 0.78 | 0.8 |
| `MPI_Iprobe` in vain; `MPI_PROC_NULL` | 2.05; 0.62 | 0.65; 0.61 | 1.16; 0.52 | 0.95; 0.64 | 0.8 |
| Fortran; mpi4py | 1.50; 1.01 | 1.30; 0.82 | 1.07; 0.87 | 0.91; 0.85 | |

**Over both shapes the mean is 1.18 on the Zen 5, and 1.16 in its worst turn. On the Zen 3 it is 1.06, which misses.** Three turns at fd92db0b gave 1.16 on the Zen 5, with the same seven rows under 0.5.
The aims for the worst rows, for nonblocking collectives between nodes and for some empty calls are missed. The older survey's 625 rows were not run.

| Under 0.5 on the Zen 5, all on 4 nodes | Speed | Our three turns | Best peer |
|---|---|---|---|
| `mpi4py.sendrecv.object.100000` | 0.25 | 246, 229, 250 | 61 |
| `nonblocking.sparse_alltoallv`, 8 bytes | 0.29 | 59, 54, 52 | 15 |
| 16,384 | 0.33 | 77, 68, 68 | 23 |
| `blocking.sparse_alltoallv`, 8 bytes | 0.41 | 34, 33, 35 | 14 |
| 1,000 | 0.42 | 37, 35, 36 | 15 |
| 16,384 | 0.32 | 65, 66, 63 | 21 |
| 50,000. At 100,000 it is at 0.50 | 0.37 | 99, 94, 94 | 35 |

The Zen 3 has the same six sparse rows, `MPI_Testsome` on one node at 0.48, and six rows of 50 to 262 kB between nodes at 0.45 to 0.50. Those pay for [a push's tags and copy](pushes.md#the-roofline); we did not profile them there.

## What each change gains by itself

| | Row | Before | After | Best peer |
|---|---|---|---|---|
| [A vain poll is repeated without the lock](vain-polls.md) | `MPI_Iprobe` | 0.078 | 0.019 | 0.042 |
| A machine of up to 8 ranks copies twice up to 4 MiB, not 2 | swap of 3 MB | 1,324 | 516 | 714 |
| | ping-pong of 3 MB | 457 | 237 | 374 |
| The first persistent collectives draw no ticket | allreduce of 100 kB, 4 nodes | 199 | 138 | 110 |
| A list's leading pending receives get a loop of their own | `MPI_Testsome` of 1,000 | 3.28 | 2.64 | 2.1 to 3.1 |
| A poll during a transfer leaves the watcher's timer at 2 ms | settings of it, for each rank and pair of 1 MB messages, polled one way | 12.3 | 2.0 | |

The last gains at most 4% of the time, which is within the noise, and nothing in a swap of that size. Small halos and polled ping-pongs on four nodes had been at 0.32 to 0.48 because of that timer, and
[its first fix](real-programs.md#what-each-change-gains) has brought them to 0.76 to 1.07. Only the survey guards these gains.

### The limit on two copies

The 2 MiB [were chosen for 32 ranks](copies-in-a-machine.md#on-32-cores), where memory is the limit. Commit 9dda2203 has a switch. On the Zen 3, with limits of 2, 4 and 8 MiB:

| ranks | swap, 3 MB | alltoall, 256 KiB | sparse alltoallv, 3 MB |
|---|---|---|---|
| 8 | 1,401; 811; 1,023 | 580; 541; 594 | 3,239; 3,053; 3,399 |
| 16 | 2,957; 3,451; 3,367 | 3,664; 4,704; 4,851 | 6,090; 5,109; 7,600 |
| 32 | 5,065; 6,135; 6,040 | 13,071; 12,733; 17,855 | 9,429; 8,722; 13,141 |

On the Zen 5, 16 ranks gained a third in the first two columns with 4 MiB. The processors disagree there, so only 8 ranks changed. The rule counts a node's ranks, so four nodes of 8 on one host may lose as the last row does.

### Persistent collectives

A large one drew its turn for scratch space in a barrier and a broadcast. Now the first four that a communicator makes run at once, as four nonblocking ones may, which costs up to 8 MiB more while all run.
The ranks agree on that order, but not on which are still alive, since freeing is local. So a program that makes more pays as before.

They still use no bulletins. A hall's meetings have one order, and ranks may start persistent collectives in any. Each would need one of the machine's eight halls, which communicators would then lack.
By the nonblocking rows, that would take 8 bytes from 3.3 to 2.0. They are at 0.98 and 1.32 without, so we did not build it.

## What stops the rest

Commit 9dda2203 has two more switches, each of which drops a guarantee. On four nodes:

| | as it is | no tags | empty blocks are trusted | both | MPICH 4 |
|---|---|---|---|---|---|
| sparse alltoallv, 8 bytes | 38 | 41 | 18 | 19 | 14 |
| 16,384 | 65 | 65 | 31 | 32 | 21 |
| 50,000 | 99 | 101 | 55 | 50 | 36 |
| nonblocking, 8 bytes | 53 | 54 | 22 | 21 | 15 |
| 32 nonblocking rows, as a speed against MPICH 4 alone | 1.08 | 1.14 | 1.10 | 1.18 | 1 |

**A sparse alltoallv** would be at 0.6 to 0.8 if it trusted its counts. But a rank that expects nothing [must be told](bugs/alltoallv-empty-block-hangs.md) if something comes, so it cannot return before it has heard from all.
That is a barrier, and MPICH's own takes 30, over twice its alltoallv. Long blocks add their time, since the same cores move them. Parcels would bring the nonblocking form only to the blocking one's 0.4.
Telling the sender instead would need no barrier, but a receiver would then succeed after losing a block. We did not build that.

**Nonblocking collectives on four nodes** are faster than MPICH's alone, and at 0.87 against the best of four. Without tags and that promise they would gain 9%, and so reach about 0.95. They take 9% longer than our blocking ones.
The rest is the cost of a message: the survey's plain swaps are at 0.77.

**With one rank on each of 8 nodes,** 31 blocking rows of 8 bytes to 100 kB run at 0.89 of MPICH 4 alone, and at 0.98 without tags. Plain swaps of those sizes are at 0.89 and 0.99. So on average the schedules lose nothing.
The worst dense rows are an alltoall and an allreduce of 100 kB, at 0.62 and 0.63. This does not replace [the 0.65](collectives-between-machines.md#where-it-stands) of another host, against the better of two peers.

**The pickled swap** is slow in the C library. Python makes and frees its 100 kB objects at the top of the heap, so glibc gives the pages back and faults them in again in each turn. With `MALLOC_TRIM_THRESHOLD_=100000000`
it takes 79, not 227. MPICH 5 takes 297 to 397, and Open MPI 5 escapes on four nodes, though not on one. A call of `mallopt` would cure the row, but would change every program's use of memory, so we leave that to users.

**`MPI_PROC_NULL`** takes 70 ns for three calls, with no lock. No instruction has 4% of that. It goes in checking the arguments and whether the job has failed.
**A poll between nodes** runs a round of progress, looks at sockets, and yields to the agent now and then. `MPI_Iprobe` there was at 0.65, 0.79 and 0.95 in the three surveys.

**One cliff is outside the survey.** With a rank on every core, ranks that wait in a loop of `MPI_Test` lend the agent no core. So where no lane is open, a ping-pong takes 155 against 22 with `MPI_Recv`, and a halo of 16 KiB 669 against 142.
That is with `--lanes off`. With the defaults, a polled stream of 50 kB messages lost 30 to 90 ms at the job's start, and a waiting one about 20.

## What failed

| Trial | Result |
|---|---|
| A poll yields or naps while the agent is on its core (ed1cf8a7) | That ping-pong took 128 to 269, against 142. |
| Each vain poll naps and lends its core, while the agent has lately carried packets (the same) | 88 against 155, and the halo 322 against 669. Not kept: a nap lasts at least the timer's slack of 50 µs, which a program that polls between pieces of work would pay each time. |
| The ranks of a site share its three crossings in a short allreduce, written with sends and receives | 36.6 against 35.6 for the library's on 8 as 4, and level on 16 as 4. Waiting ranks already share the writes. |
| A reduce of up to 256 KiB keeps to the tree on 8 ranks (1032468f) | Up to a third faster from 140 kB on, and up to 44% slower at 400 kB. Not kept: ranks whose lengths differ in that range are all told today, and `AreNoticedWhereverTheSegmentsEnd` failed. |
| A reduce-scatter on four sites as an allreduce, where it is short (the same) | 5 to 12% faster at 8 bytes, and 97 against 53 at 50 kB |
| Null peers' handles without a locked instruction (the same) | 0.075 against 0.071 |
| A request's flags in the cache line of its kind | `MPI_Testsome` took 3.32 against 3.30 |
| Guessing that packing is slower on four nodes | Repeated, it took 2.7 or 4.3 in either shape. That is the host. |
