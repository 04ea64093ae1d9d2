# Small messages in a node, and the survey's third pass

After [two passes](cheap-calls.md) a ping-pong of 8 bytes in a node ran at 0.55 to 0.72 of the best peer's speed, against an aim of 0.8, and rows of many small messages at 0.4.
Figures are µs for 8 ranks on 8 cores of a Zen 5 virtual machine whose other cores were compiling, as medians of three or five runs in turn, unless it says otherwise. The host's speed drifted by a third
from minute to minute, so compare only within a row.

## The roofline

A cache line takes about 0.15 µs between these cores. A message needs two trips, one to the writer and one back to the reader, so 0.3 is the limit, and Open MPI takes 0.39 to 0.49.
The first pass concluded that our loss was not in cache lines, but spread evenly over 3,000 instructions. That was half wrong. A profile by *instruction*, and not by function, showed:

- **A third trip.** The second pass had a writer fetch the cell after next. In a dialogue that is the very cell at which the reader looks before it returns.
- **The first trip began only when the send's work was done,** though it needs nothing but the destination.
- **15% of a burst's time in stalls,** where a wide load follows narrow stores to the same struct: a header passed by value, `std::variant::emplace`, and a returned `std::optional`.

| Each change by itself | Row | Before | After |
|---|---|---|---|
| Cells are fetched ahead only while the peer does not answer | ping-pong | 0.676 | 0.622 |
| A send asks for its cell first of all, if its data fits there | ping-pong | 0.622 | 0.541 |
| Headers and requests are built in place | mean of 21 small rows | 0.574 | 0.549 |
| `memset` in place of `rep stos`. The trial also had TLS descriptors and no PLT, which we left out, since they change how the library is loaded | the same | 0.549 | 0.531 |
| The packet is read in place, and matching and leaving a call are inlined | mean of 33 rows | 0.868 | 0.814 |
| Writers take an inbox's tail once. They had read it, changed it and read it again | fan-in of 64 bytes | 0.231 | 0.191 |

Together, in five turns:

| | ab0227f3 | now | Open MPI 5 | speed |
|---|---|---|---|---|
| ping-pong, 8 bytes | 0.711 | 0.526 | 0.485 | 0.92 |
| swap, 8 bytes | 0.780 | 0.569 | 0.561 | 0.99 |
| 30 messages and a wait, for each | 0.532 | 0.432 | 0.320 | 0.74 |
| stream, 8 bytes | 0.287 | 0.267 | 0.174 | 0.65 |

**What failed.**

| Trial | Result |
|---|---|
| Asking early for the cell of a longer message | A ping-pong of 1 kB went from 0.87 to 1.01. The reader's polling takes the line back while the payload is written. |
| A sole writer fetches the lines of its next payload (9916d78c) | A swap of 1 kB went from 0.79 to 1.01. |
| A reader that finds a row of packets fetches eight cells ahead (5e03cb80, removed in 088a4156) | 0.598 with it and 0.579 without, over eight rows. |
| No vectorising of straight code, and no merging of stores | 0.531 to 0.527. The stalls are in copies of whole structs. |

## Synchronous sends

`MPI_Ssend` took three trips at any size: the envelope, the clear-to-send and the data. But an envelope takes a whole slot of the pool, which has 160 bytes to spare.
Data that fits now goes with it, so no account of room changes, and the clear-to-send only releases the sender. In a node that took 1.89 to 1.12, where Open MPI has 1.29.
We first meant to enclose up to 4 KiB and drop it if no receive is posted. That would send bytes twice, and gain nothing for `MPI_Issend` with `MPI_Iprobe`, the commonest use.

## Other cliffs

| Cause | Row | Before | After | Best peer |
|---|---|---|---|---|
| **Fortran's `MPI_Isend` never joined a batch on a lane.** The layer's own look at the new request counted as another call, and ended the row | 16 sends and receives of 256 bytes, on 4 nodes | 158 | 35 | |
| A window's target that had once served a long get counted as being in an exchange until its program's wait ended, so it read all later puts by system call | 32 puts of 1 MiB, for each | 416 | 104 | 145 |
| Buffered sends walked through the whole attached buffer, and so out of the cache | halo of 128 KiB, with 64 MiB attached | 290 | 190 | 197 |
| A subarray made a datatype for each dimension | create, commit and free | 1.60 | 0.94 | 0.42, in one earlier run |
| The loops that copy short runs were not unrolled | packing and unpacking 16,384 indexed doubles | 35.7 | 20.7 | 21.5, likewise |
| A kernel read the floating-point modes again, which is slower than just restoring them | accumulate of 8 bytes in shared memory, two runs | 0.046 | 0.034 | 0.036 |

The survey had hidden the first, since its Fortran rows sent one message at a time. It now has a row of twelve, and rows of `MPI_Start` are batched too, which we did not time.
Each of Fortran's nonblocking calls also asked 16 times for the address of one thread-local table, which was 11% of an exchange's instructions.

**The largest cliff was not in any call.** Intel's benchmark of `MPI_Sendrecv` took 300 µs for 8 bytes in three runs of three, and MPICH 0.54. While the hypervisor was busy, each rank slept
280 times in 300 ms without once being preempted. That [is now cured](stolen-time.md). Our survey shows it only if the host is busy during the run.

A short benchmark also pays for first touches. Intel's 300 exchanges of 1 KiB took 3.4 µs each against MPICH's 1.3, and 1,000 took 2.0 against 1.4. We put that down to the faults on an inbox's
first 576 KiB, about a millisecond for each rank, and did not try to take them in `MPI_Init`, since every rank of a large job would then keep that memory.

## Where the survey stands

[The fourth pass](survey-fourth-pass.md) has later figures, and the causes of the rows that were not profiled here.

`bench/survey` at 86f4ab6b: 229 rows on 8 ranks, with medians of three turns, as speeds against the best peer in each row. The peers were Open MPI 4 and 5 and MPICH 4 and 5, each in one setting, and Open MPI 5 in two
on one node. The turns took 20 minutes on the shared host, so a peer's run may be minutes from ours. `bench/survey/run.py --prefixes FOLDER` repeats it, with two settings of each.

| | 1 node | 4 nodes | aim |
|---|---|---|---|
| geometric mean; over both it is 1.16 | **1.47** | **0.92** | 1.15 over both |
| rows under 0.5 | 2 | 13 | 0 |
| blocking collectives; nonblocking ones | 2.01; 1.64 | 1.00; 0.85 | 1.0 for the second |
| ping-pong, 8 bytes | 0.89 | 0.86 | 0.8 in a node |
| `MPI_Test` of a null request; of a pending one | 0.89; 0.55 | 0.92; 0.84 | 0.8 |
| `MPI_Iprobe` in vain; `MPI_PROC_NULL` | 0.50; 0.63 | 0.68; 0.62 | 0.8 |
| Fortran; mpi4py | 1.59; 0.98 | 1.31; 0.86 | |

The mean reaches its aim by less than the noise, and is hardly above the 1.14 of [the second pass](cheap-calls.md#where-it-stands). One run of ab0227f3's C rows just before this work gave 1.19 and 0.86, against older times of the peers.
The Zen 3, on which we were slower, was not measured again. **The aims for the worst rows and for empty calls are missed:**

| Rows | Speed | What stops them |
|---|---|---|
| 4 nodes: `sparse_alltoallv`, blocking at 8, 1,000, 16,384 and 50,000 bytes, nonblocking at 8 and 16,384 | 0.29 to 0.42 | MPICH sends only the blocks that are not empty. We also [check that the ranks agree about the empty ones](sparse-exchanges.md), which takes more rounds between machines. |
| 4 nodes: `halo.waitall`, `testall` and `sendrecv` of 500 bytes; `pingpong.test` and `iprobe` | 0.32 to 0.48 | [The socket watcher's timer](real-programs.md#what-each-change-gains), as we found later. They were slow only after the survey's large messages. Alone, the first takes 41 µs and not 139, and `pingpong.test` 10 and not 19. The halos recover within the next few rows, and no lane closes. Our wrong guess was that ranks abstain from spinning after our own threads have preempted them. |
| 4 nodes: `persistent.allreduce.100000`; `mpi4py.sendrecv.object.100000` | 0.48; 0.30 | Not profiled. [The tags](pushes.md#the-roofline) allow about 0.8 at that size, and so explain only a part. |
| 1 node: `swap.3000000` | 0.47 | Not profiled. Beyond 2 MiB we [read by system call](copies-in-a-machine.md#on-32-cores), which was chosen for 32 ranks, and MPICH copies twice. |
| 1 node: `call.iprobe` | 0.50 | It takes 612 instructions, and a pending `MPI_Test` 496. The lock that lets the progress thread work takes two atomic operations, 18 ns, which is half of a peer's whole call. A biased lock could save only the first, since the second orders a handshake with other processes. |

Single runs of the older survey's own program found these under 0.5 as well: making a subarray, a loop of short scans, which Open MPI overlaps, and a collective write of interleaved 4 KiB traces (0.38),
whose one aggregator copies each byte twice before it writes. Reading 4 KiB of a file is near 0.5. That survey's 625 rows were not repeated as a whole.

## Where the windows stand

`bench/window_speed` on two ranks at the same commit, with medians of three turns against three peers: **23 of the 72 rows still miss 0.9,** where [28 did](windows.md#the-second-pass). The worst is now 0.60, and was 0.38.

| Rows that miss | Speed | |
|---|---|---|
| 8 over loopback, all of 64 KiB or more | 0.60 to 0.87 | the tags, and a batch's copies, as before |
| 15 within a machine | 0.68 to 0.89 | Mostly single small accesses and accumulates in shared memory. A plain copy of 1 MiB is among them, at 0.81, which shows the noise. |
| beside those 72: a lock, a put and an unlock in a created window | 0.44 in a machine, 0.57 over loopback | It takes two round trips, since `MPI_Win_lock` really holds its lock. |
| and a fetch-and-add in shared memory | 0.61; 0.36 after each pause of 2 ms, at 1.1 µs | not profiled |
