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
and short collectives that meet in shared memory with no messages. Both are a second way to do a thing, for a microsecond, and were not built.
Nor were ready-made requests for `MPI_PROC_NULL`, since a failed job's error must go to the handler of the request's communicator.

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

## Where it stands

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
