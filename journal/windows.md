# One-sided communication

Sluice had no windows, so ADIOS2's default writer, NWChem and coarrays failed at their first call. [The manual](../docs/windows.md) has the design.

**All times here are rough.** They are from `bench/window_speed` with two ranks, on eight spare cores of a 32-core host whose other cores had a load of
50 to 80. One row of one library varied by a factor of up to 2 between runs. Nothing was timed on an idle machine, or on a real network.

## Decisions

**Ordinary messages, and no new packet.** Order, overflow, the stop and failure then hold already, and the simulator runs the same code. The channels
needed one thing: a batch, its last chunk and the release of a server's own message are urgent, since no program will ever ask for them.

**Every batch has one reply.** The first sketch had a message for each operation and a separate round trip for a flush. With a reply for each batch, the reply is
the flow control, the flush and the fetched data at once. A put and its flush take one round trip, which is the roofline for messages: 18 µs over
loopback and 1.1 µs within a machine, against 19 and 1.0 to 1.5 measured. A batch fills only while an earlier one is unanswered, so 32 small gets cost
1.2 µs each, where the best peer needs 6.8.

**System V memory, and not a memfd.** A descriptor has to travel. `/proc/PID/fd` fails between user namespaces, and an abstract socket lets strangers
call. A segment's id goes through an allgather, whatever the launcher.

**The lock word is shared, and the queue is the server's.** A free lock in an allocated window costs an atomic operation. A rank that must wait sleeps in
an ordinary receive, so failure, `sluice status` and the deadlock notice needed no code of their own.

## What was tried

| Change, by itself | Before | After | |
|---|---|---|---|
| Wake a target on the same machine only after 50 µs. Two ranks that put to each other had woken each other's progress threads between calls | fenced halos of 1 KiB: 8.4 to 13.7 µs, and 29 to 32 with eight ranks | 4.4 to 5.4, and 17 to 18 | Kept. A fetch-and-add at a computing rank of the same machine goes from 57–72 to 98–114 µs |
| Batches of 96 KiB, which carry remote puts and gets of up to 90 KiB | a put of 64 KiB: 72 to 86 µs | 45 to 61 | Kept |
| The same batches within a machine | an accumulate of 1 MiB: 59 to 100 µs | 152 to 198 | Lost, since each then needs a rendezvous. Set `local_batch_bytes` to see it |
| Batches of 136 KiB, which carry 132 | a put of 64 KiB: 62 to 76 µs; halos of 128 KiB: 213 to 305 | 43 to 49; 283 to 323 | No better than 96 KiB, for more memory |

Two mistakes:

- **A strictly fair queue deadlocks a correct program.** Two readers each hold one lock and want the other's, and at each a writer waits. `MPI_Win_lock_all`, which
  locks other machines only when it reaches them, makes that likely. So a rank that holds a lock may pass the queue for a shared one,
  [but not always](#readers-that-starved-a-writer).
- **Connections wrote a zero into each page** before they read into it. In a receive's buffer nobody can see that. MPICH's `epochtest` reads a window while the same
  data is put again, and saw it. In windows the bytes now keep their values.

## Readers that starved a writer

At first such a reader passed at once. `readers_that_overlap_do_not_starve_a_writer` has two of them hand a lock to each other, and the writer had not got it after 30 s.
Two loops of `MPI_Win_lock_all` could do the same, since that call holds its first part while it asks for the others.

| Rule | |
|---|---|
| A writer is passed at most N times | After that the two readers hang again. |
| Pass only if there is a cycle | That needs a view of all ranks' locks, and of their messages. |
| Each reader passes after a wait that doubles with each pass in a row (1889574a) | **This was a new hang,** which the independent check found. If the holder cannot leave until the readers have passed 30 times, that takes 60 hours. We had seen the case, and had wrongly thought it no program's. |
| The same, with as many free passes as the wait has doubled | The cost is bounded, but three readers would hardly ever pause at the same time. |
| **The server lets readers pass, except for an eighth of the writer's wait each time that has doubled** | All readers pause together, and some pause outlasts their epochs. The pauses take under a quarter of the time, so no program hangs. It needs no state but the writer's time of arrival. |

The price: beside a writer that has waited for eight hours, such a reader may pause for one. It polls with naps meanwhile, so `sluice status` may not show it as waiting.

## Speed

This is the first version; [the second pass](#the-second-pass) follows. The target was 0.9 of the best peer for put, get and accumulate, small and large. The figure is the best peer's time
divided by ours, for one operation to each flush and then for 32. The peers are MPICH 4.0 and 5.0 and Open MPI 4.1 and 5.0.

| | 8 bytes | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| allocated, one machine: put | 0.71, 0.96 | 0.90, 1.02 | 0.82, 0.91 | 0.70, 0.81 |
| get | 0.86, 1.05 | 0.98, 0.95 | 1.05, 1.02 | 0.77, 0.75 |
| accumulate | 0.64, 0.79 | 0.78, 0.82 | 1.04, 0.94 | 0.99, 0.57 |
| created, one machine: put | 0.32, 0.77 | 0.90, 1.23 | 0.98, 1.59 | 1.69, 1.21 |
| get | 0.74, 1.35 | 0.80, 1.04 | 1.11, 1.16 | 2.00, 1.48 |
| accumulate | 0.82, 2.76 | 0.64, 1.96 | 1.00, 1.34 | 1.13, 1.13 |
| created, over loopback: put | 0.45, 0.70 | 0.91, 3.24 | 0.65, 0.72 | 0.53, 0.79 |
| get | 0.93, 5.67 | 1.10, 2.46 | 0.72, 0.65 | 0.58, 1.10 |
| accumulate | 0.90, 0.58 | 0.87, 3.02 | 0.56, 0.79 | 0.60, 0.72 |

The first three rows are medians of three alternating runs. The next three are one run at `2e3a3fd9`. The last three are medians of two or three alternating runs at
`58c011cf`, with one earlier run of MPICH 4.0 and Open MPI 5.0. The peers' settings were not searched; MPICH 5.0 ran on both UCX and libfabric.

- Over loopback we are near our own messages, which are authenticated: one way took 9 µs for 8 bytes, 31 for 64 KiB and 253 for 1 MiB.
- In both rows with the worst small put, that peer's flush returned in about half of a round trip or less. Ours waits for the target.
- A small accumulate in shared memory spends a quarter of its time on the floating-point modes. Why 32 MiB of them are 1.6 times slower is not known. It is so with one rank
  too, which points at the reduction's loop.
- A lock, a put and an unlock take two round trips in a created window: 47 µs, against 40 to 64 for three peers and 15 for Open MPI 5.0. Sending the lock with the
  first batch would save one. It was not tried, since a refused batch would have to be kept and sent again.

**A fetch-and-add at a computing rank** over loopback had medians of 158, 192 and 243 µs in three runs, against a target of 300. Its 99th percentile was 350 to 1,440 µs on that busy host.
In created windows all four peers waited for the whole second of computation.

A program without windows makes one more comparison for each message that it sends. Seven alternating ping-pongs with and without it differed by less than their noise, which was large.

## The second pass

Two ranks on spare cores of a busy Zen 5, in µs, as medians of two to six runs in turn. Each row is one change by itself.

| Change | Row | Before | After |
|---|---|---|---|
| The packets before a push leave first. The data had overtaken its own batch, so it was copied once more and its clear-to-send came late. Any short message before a long one gains | put of 1 MiB over loopback | 356 | 253 |
| A flush leaves in one write with the operations before it, by the rule for rows of sends (`rank/send_batches.h`) | 32 puts of 8 bytes over loopback, each | 1.02 | 0.71 |
| So does an unlock | lock, put and unlock over loopback | 45 | 36 |
| An access is built in place, since copying it stalled on its own stores | fetch-and-add in shared memory | 0.090 | 0.064 |
| The sum's right operand is no longer loaded under a mask that depends on the left. Long reductions use the same loop | the loop alone, for each MiB of 32 | 92 | 64 |
| A reply that the server has copied needs no release of its own | get of 64 KiB over loopback | 57 | 55, within the noise |

What did not stay:

| Trial | Result |
|---|---|
| A shared lock, one short access and the unlock go as one command (af2b1a55, removed in d09aa7b0) | **16 µs in place of 37 over loopback, and 0.9 in place of 3.1 within a machine,** which beats every peer. But `MPI_Win_lock` then returns without its lock. The standard allows that, and MPICH does not do it. A program that signals "I hold it" would race, and our test demands that the call itself fail when the holder dies. It got no test of its own. |
| An unlock that does not wait for the release's reply | No gain over loopback, and 14% within a machine. |
| Later frames of 128 and 64 KiB | A stream of 1 MiB puts took 345 and 403 µs in place of 287. |

An origin could keep a shared lock until a writer asks for it. That would give one round trip with the lock really held, but needs a recall from every such reader. It was not built.

**The target is still missed in 28 of 72 rows.** These are ratios of the medians of three runs in turn at 596d6839, against the same four peers (three within a machine), each with one setting.
One row of one library still varies by up to 2 between runs, so the best of several peers is flattered, and rows near 0.9 may lie on either side.

| | 8 bytes | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| allocated, one machine: put | 0.89, 1.00 | 0.96, 1.00 | 0.94, 0.93 | 0.78, 0.75 |
| get | 0.96, 1.04 | 0.89, 1.07 | 1.02, 1.00 | 0.79, 1.07 |
| accumulate | 0.61, 0.65 | 0.52, 0.87 | 1.10, 1.01 | 1.00, 0.89 |
| created, one machine: put | 0.67, 1.34 | 0.91, 1.12 | 1.09, 1.38 | 1.31, 0.38 |
| get | 0.74, 1.66 | 0.84, 1.00 | 1.01, 0.98 | 1.18, 0.81 |
| accumulate | 1.05, 2.55 | 1.19, 2.34 | 1.66, 1.90 | 12.46, 8.61 |
| created, over loopback: put | 1.12, 1.00 | 1.20, 3.06 | 0.77, 0.88 | 0.78, 1.17 |
| get | 1.15, 9.08 | 1.00, 2.60 | 0.77, 0.64 | 0.78, 0.96 |
| accumulate | 0.85, 0.89 | 0.88, 3.16 | 0.71, 0.67 | 0.61, 0.74 |

A lock, a put and an unlock have 0.53 over loopback, 0.35 in a created window of one machine and 0.72 in an allocated one. Fenced halos of 128 KiB have 0.59 over loopback.
A fetch-and-add at a computing rank took 158 µs over loopback. What stops the rows that miss:

- **64 KiB and more over loopback.** The sender spends 12 µs on the tag of each frame and 32 in the kernel, so the tags alone allow 0.73. A batch adds a copy at each end, and one that the channel keeps.
- **Small accumulates in shared memory** read the floating-point modes twice, which is a quarter of their time.
- **32 puts of 1 MiB in a created window** take about 70 µs each in two copies and 270 in one, and the target mostly chooses one, since the origin has not begun to wait. That is not fixed.

## Other people's tests and programs

"Several" is three local nodes, or two for two ranks, with a pool of 16 KiB.

| | One node | Several | |
|---|---|---|---|
| MPICH's lists `rma` (with its datatype pools), `errors/rma`, `threads/rma`, `f77/rma` and `f08/rma`, and its test of window keys | 425 of 425 | 425 of 425 | `win_shared_create` and `win_shared_put_flush_get` ran on two nodes, since some ranks leave out a collective call if the nodes are unequal. Four more need a GPU. The C++ lists were not run |
| mpi4py 4.1's `test_rma`, `test_rma_nb`, `test_win` and `test_util_sync`, four ranks | 228 of 228 | 228 of 228 | |
| ADIOS2 2.12, default engine | MPICH 5's data | the same, on two nodes | |
| NWChem 7.0: SCF, DFT and CCSD(T) of water | MPICH 5's energies | the same | SCF and DFT agree in every digit, and CCSD(T) within 3 × 10⁻⁸ hartree, by which it also differs between our runs. It fails under Debian's MPICH 4.0 |
| OpenCoarrays 2.10's 92 test programs, four images | 76 | 76 | see below |

Of those 92, eight fail an image on purpose, and six others do not pass under MPICH 4.0 with four images either. On one node, two have races and fail in a fifth of the runs or more:
`increment_my_neighbor`, which also does under MPICH, and `coarray_burgers_pde`, whose first and last images read each other and never synchronise (MPICH passed 25 of 25).
On several nodes `sendget_convert_nums` fails, because the library reads a get's buffer before it unlocks, and `alloc_comp_multidim_shape` ran out of its minute after millions of single accesses.
Without shared memory, MPICH 5.0 fails the first too, and did not finish the second in 30 s.

The simulator passed 10,000 seeds with `--windows`, which had 40,704 recoveries, and caught each of four planted bugs within 60 seeds.
