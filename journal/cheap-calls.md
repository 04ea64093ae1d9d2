# The cliffs that a survey of calls found

Of 625 rows of IMB, OSU and our own programs, 139 ran at under half the best peer's speed at bd9037a, and real programs on 4 nodes at 0.70.
This entry takes the causes in turn. [Large copies](copies-in-a-machine.md) and [sparse exchanges](sparse-exchanges.md) have their own.
Unless it says otherwise, figures are µs for 8 ranks on 8 cores of a Zen 5 virtual machine whose other cores were compiling.

## Dirty vector registers

SPECFEM2D ran at 0.44 between nodes and 0.93 within one, and the time went in its own arithmetic. OpenSSL's Poly1305 returns without `vzeroupper` for
about 600 to 2,000 bytes, though not for 1,024, so no benchmark of powers of two saw it. After 1,961 of 2,000 calls the registers were dirty, and now after none.

## The progress thread preempted its own rank

While a nonblocking collective was pending, every packet woke that thread, even in the 50 ns between `MPI_Start` and `MPI_Wait`.

| Option | Why not, or why |
|---|---|
| Never wake it | Loses progress while a rank computes. |
| Let a peer that has waited for long wake it | When all ranks compute, nobody waits. |
| Set a timer of 100 µs on leaving the call | Two system calls for a collective of 3 µs. |
| Let the thread look every 100 µs | A look takes some 10 µs from the rank. |
| **Predict from the last absences, and look in after 2 ms in case that was wrong** | Chosen. |

By itself that took a persistent allreduce of 8 bytes from 11.8 to 6.4. A program that does overlap then still lost 100 to 180 µs of each 500 on one
node. With a rank on every core and no network there is nothing to overlap, so there the tasks are no longer handed over in advance. The first
survey had hidden that, since its "work" waited for the clock, and so got no slower when it was preempted. Ours counts steps.

## Polling

`MPI_Test` yielded at each failure if the agent had no core, which beside a busy thread loses a time slice. It now yields while the agent is
awake and at every 16th poll, and not for 50 ms after a lost slice. Between nodes an empty poll went from 2.0 to 0.9; the peers take 0.35.

## The cost of a call

| one rank, ns, best of five | before | after this change alone | |
|---|---|---|---|
| `MPI_Test` of a null request | 36 | 4.6 | takes no lock |
| `MPI_Testsome` of 1,000 | 8,120 | 1,594 | one look at each request, and not three or four |
| `MPI_Test` of a pending one, instructions | 989 | 662 | skips the rounds of progress that can do nothing |
| a send to oneself and its receive, instructions | 4,260 | 2,316 | that, and a copy straight into the posted receive |

A message between two ranks still takes 3,900 instructions, and no function has over 6% of them. They buy what the peers do not have: a copy
that is kept until it is acknowledged, a checksum against stray stores, and a lock for the progress thread.

We guessed that the loss was in cache lines, and it was not. A cache line takes about 0.2 µs between these cores, so two of them, 0.4, are the roofline of a
ping-pong, and Open MPI is there. Each trial alone, as the geometric mean of 13 rows of small messages, best of three (commit 4fca39c8):

| | µs | |
|---|---|---|
| bd9037a | 1.54 | |
| the changes above to tests, and the cell written in one go | 1.46 | kept; the others start from here |
| fetching the inbox's tail for writing, or the cells ahead, or the next payload's lines | 1.42 to 1.43 | |
| the reader fetching the payload while it matches | 1.40 | kept |
| the reader fetching the next cell, or not looking at it | 1.35 | not kept: the two contradict each other, so that is noise |
| spinning for 2 µs before giving up the lock | 1.31 | kept |
| no fence after the commit, which would lose wake-ups | 1.31 | |
| Open MPI | 0.83 | |

Compiler options did little: 3% for TLS descriptors, no PLT and no `rep stos`. Link-time optimisation gave 13% at first, but saves only 3 to 5% of the
instructions now, and costs each link 30 s of a processor. What would close the gap is a mailbox for each pair of ranks, which needs no shared tail,
and short collectives that meet in shared memory with no messages. The mailbox was not built, and the meetings [came later](bulletins.md).

## Scans, datatypes and kernels

| | before | after | best peer |
|---|---|---|---|
| a scan of one double: the lengths go with the data | 6.3 | 3.5 | 3.3; Open MPI's overlap in a loop, and take 0.25 |
| of 256 KiB: that, two copies fewer, and the faster copy | 358 | 105 | 102 |
| packing and unpacking 16,384 indexed doubles: a table of words | 178 | 22 | 20 |
| swapping 8,192 structs: the same | 513 | 114 | 611 |
| `MPI_Reduce_local` of 8,192 floats: AVX-512 | 1.74 | 0.74 | 0.61 |
| an allgather of 16 KiB on 4 nodes: no ring among so few | 102 | 62 | 55 |

Stamps alone would have told only the ranks *above* a wrong length. So a rank that needs no data in a round gets the length, and all are still told.
The first version let a rank with no room for a huge element fail before it had sent anything, which left the others waiting; a test caught that.
The kernels keep their bits because each result was already fixed by its operands, NaNs included.

## After the first pass

Geometric means of `bench/survey` on 8 ranks, as speeds against the best peer in each row, with the number of rows under 0.5. The aim was 1.15 and none, and it is missed.

| | 1 node | 4 nodes |
|---|---|---|
| bd9037a, on the busy Zen 5, against Open MPI 4 and MPICH 5; medians of three turns | 0.88 (37) | 0.66 (61) |
| with lanes and all of the above, in the same turns | 1.14 (12) | 0.88 (22) |
| 6c77b8df, on an idle Zen 3, against all four peers; one turn | 0.86 (25) | 0.77 (35) |
| d230a68b there, with four surveys side by side, which disturbed each other | 0.68 (63) | 0.71 (46) |

All but the first had a bug. The engine never told `LocalRendezvous` that a call had ended, so after one large burst a rank never copied twice again.
Each trial had passed, since it ran few rows in a fresh job. It showed only when we listed the rows that had become *slower* than at bd9037a, so always list those.
The fix made eight rows of 50 kB to 256 KiB on one node 2.4 to 4 times as fast. No test guards it, since only speed depends on it.
One more turn on an idle Zen 3, after the fix, gave only 0.73 (45) on one node. Rows that the fix cannot touch fell too, packing from 1.02 to 0.78, so single turns
there say little. Whether two copies pay on that processor needs three turns of each.

What is left is small messages. On one node a short collective runs at 0.35 to 0.7, and calls on `MPI_PROC_NULL` at 0.1. Between nodes a ping-pong takes 15 µs on
a lane, where it took 9 on a shortcut. A lane for each rank gave 25% of that back, and not yielding in the first 25 µs of a spin 10%.

NAS LU, MG, FT and CG, SPECFEM2D, and Devito's basic, diag and full modes ran on 8 ranks of the busy Zen 5, against the better of the same two peers, or for Devito against MPICH 5.
As 4 nodes the medians of three turns were 0.81, 0.93, 0.98, 0.76, 0.91, 1.07, 0.87 and 0.77, with single turns from 0.50 to 1.35. On one node, in two earlier turns, their mean was 1.02.

## A second pass

Short collectives in a node have [their own entry](bulletins.md). These are the other changes, each on the row that it is for. Instructions are Callgrind's.

| µs | before | after | best peer |
|---|---|---|---|
| Two requests with `MPI_PROC_NULL` and their wait: a word for each in a table, and no lock. They took 1,975 instructions | 0.24 | 0.055 | 0.04 |
| `MPI_Test` of a pending request: no list of one request, and a short way out of an idle call. It took 624 | 0.074 | 0.048 | 0.033 |
| `MPI_Test` of a null request | 0.0115 | 0.0087 | 0.0085 |
| `MPI_Testsome` among 30, and among 2,000, for each message. It read one message and looked at all requests; it now reads on while messages find their receives | 0.83; 11.4 | 0.47; 0.57 | 0.28; 3.2 |
| `MPI_Testsome` of 1,000 between nodes: it looked at them again before it read its lanes | 6.2 | 3.2 | 3.0 |
| An eager send on an idle channel skips the queue, and a single slot skips the search for runs. 30 messages and a wait, for each | 0.61 | 0.52 | 0.27 |
| A writer that fills one inbox cell after another takes the cell after next with `prefetchw`. The same row | 0.52 | 0.44 | 0.27 |

**What failed.**
- The first null-peer handle held its communicator in its own bits, and so needed no table. `mpi.errors` then showed that a second wait on it was no longer refused.
- Fetching the very next cell for writing made a ping-pong and a swap 10 to 20% slower, since the reader polls that one. The first pass had probably tried only a shared fetch,
  which is what `__builtin_prefetch(p, 1)` compiles to without `-mprfchw`.
- Link-time optimisation, TLS descriptors, no PLT and no `rep stos` again gained nothing that showed through the noise.

## Where it stands

`bench/survey` on 8 ranks: 228 rows in C, Fortran and mpi4py, with medians of three alternating turns. Each figure is a geometric mean of speeds against the best peer in each row.
The Zen 3 was idle but for the two shapes, which ran side by side, and had all four peers in two settings each. The Zen 5 was shared, and had five peers or settings on one node and four on four.
MPICH 5 had no Fortran rows, and Debian's peers and bd9037a no mpi4py rows.

| | Zen 3, 5543c67e: 1 node | 4 nodes | Zen 5, 1909c7bd: 1 node | 4 nodes | aim |
|---|---|---|---|---|---|
| all rows | **1.29** | **0.79** | **1.43** | **0.91** | 1.15 |
| each turn | 1.22, 1.28, 1.37 | 0.76, 0.76, 0.86 | 1.40, 1.44, 1.48 | 0.95, 0.92, 0.85 | |
| rows under 0.5 | 6 | 36 | 1 | 11 | 0 |
| bd9037a in the same turns, and its rows under 0.5 | 0.68 (48) | 0.59 (76) | | | |
| blocking collectives | 1.74 | 0.88 | 2.01 | 0.94 | |
| nonblocking ones | 1.49 | 0.80 | 1.75 | 0.87 | 1.0 |
| with 500 µs of work to overlap | 1.05 | 0.85 | 1.00 | 0.88 | |
| ping-pong, 8 bytes | 0.55 | 0.49 | 0.72 | 0.73 | 0.8 in a node |
| `MPI_Test` of a null request; of a pending one | 0.82; 0.60 | 0.61; 0.52 | 0.88; 0.62 | 0.90; 0.58 | 0.8 |
| `MPI_PROC_NULL` | 0.95 | 0.36 | 0.65 | 0.65 | |
| Fortran; mpi4py | 1.29; 0.79 | 0.76; 0.89 | 1.74; 1.07 | 1.05; 0.81 | |

Over both shapes that is 1.01 on the Zen 3 and 1.14 on the Zen 5. **So the aim is met on one node, and missed on four and over both.** What is left:

- **A small message in a node** takes 0.6 to 0.8 µs against 0.45, and rows of many take twice the peers' time. It is still over 3,000 instructions, spread evenly, and its writer waits in a fence
  for the cell that the reader polls. Without that fence wake-ups would be lost.
- **Between nodes** the worst rows are single messages and swaps, which pay for [lanes](lanes.md) and tags, and [a sparse alltoallv](bulletins.md#between-machines). On the Zen 3, 48 of those rows ran at under 0.9
  of bd9037a's speed, small swaps and ping-pongs at about half of it. On one node 6 did, among them the ping-pong at 0.86.
- **Noise.** A row that only packs is as fast as its slowest core, and takes either 2.5 or 4.1 µs from run to run with the same code. The Zen 5's one row under 0.5 is of that kind. On the Zen 3 such rows were
  slower on four nodes than on one, which we could not explain, nor reproduce on the Zen 5.
