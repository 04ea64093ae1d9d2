# An MPI-IO of our own

**Problem.** MPI-IO was [ROMIO 4.0.2, behind glue of ours](files.md), and it lost data while every call succeeded. Two pending
`MPI_File_iwrite_all` calls wrote to the same place. Some derived types moved the wrong bytes, and `external32` corrupted the heap. Ranks
that waited in `fcntl` for a frozen rank's lock never heard that the job had failed. ROMIO had passed MPICH's, HDF5's and mpi4py's tests
and our own, because all of those are lists of cases that somebody thought of.

So the first step was [a random test](../tests/files/README.md), by someone who wrote neither design below. It draws sequences of
views, types and calls, and checks them against a model of the file that computes its own type maps. A sequence has many calls, and
tries the corners of the standard on purpose, so one fault is enough to fail it.

| Library | Sequences | Right | Wrong result or error | Crash | Over 15 s |
|---|---|---|---|---|---|
| Sluice at `30f0058` | 300 | 16 | 234 | 45 | 5 |
| MPICH 4.0.2 | 300 | 6 | 78 | 207 | 9 |
| Open MPI 4.1 | 300 | 17 | 171 | 83 | 29 |
| Sluice now | 1,000 | 1,000 | 0 | 0 | 0 |

Those counts do not rank the peers, and they raised the question of whether the model was right. With the features that Open MPI lacks or
mishandles switched off, it agrees with the model on 391 of 400. Eight of the rest are its padding of unaligned structs, and the last was
[looked into later](bugs/open-mpi-differs-on-file-sequence.md).

## Two designs, both built

**Flat layouts for ROMIO** (`ea7b56d`). ROMIO gets only flattened views, packed bytes and explicit offsets. We had guessed that this would
be a small change, since the reported faults were in ROMIO's handling of types. But further faults need nothing except plain bytes:

| Fault in ROMIO | Seen | Its cure in that design |
|---|---|---|
| An independent write reads its gaps and writes them back, under a lock that contiguous writes do not take | 1 of 1,000 writes into a gap lost | lock every write |
| A two-phase write does the same with no lock | 16 to 22 of 1,000 lost | read the gaps again, under a lock, in our stand-in for `pwrite` |
| Gaps past the end of the file are filled with 0xFF | always | zero them |
| A strided read past the end reports the full count, and overwrites the buffer | always | cut each read short ourselves |
| Views that overlap, which a read may have | an abort | one read for each piece |
| A larger `cb_buffer_size` after the open | a heap overflow | drop the hint |
| A nonblocking collective moves only while its rank tests it | a legal program hangs | none |
| Memory grows with the number of pieces | 1,380 MB to write 40 MB | none: 1,723 MB |

With those cures it passed the model. By then the file pointers, the counts, the end of the file and `external32` were all ours, and the glue
was 1,923 lines. It still broke P2 and P5, as the last two rows show.

**No ROMIO** (`33acf28`, chosen). Our type maps can already start at any byte of a datatype, and our collectives already run in the background. What
was missing was two-phase I/O, the shared pointer and locks. `src/mpi/files` is now about 2,700 lines. It passed the
model's 10,530 sequences at the first try, and 130,000 more at `e07afc6`. It writes those 40 MB with a peak of 27 MB. It also removes the need for exactly Debian's MPICH
4.0.2, the renaming of its symbols, the exceptions thrown through its C frames, and the one lock around all file calls.

We would rather use a library for what is not our idea. But to make this one right we had to redo most of what it does, and work around the rest.

## Choices within it

- **Never write a gap.** See the next section for the price. Filling gaps is safe only if every writer of the file takes a lock, and we cannot
  know that. A header may be written through another handle or by another library, and a file system may grant locks that hold on one machine only. At
  first the hint `romio_ds_write` could ask for it, but [that lost data too](bugs/sieving-hint-loses-writes.md).
- **Nothing is flattened.** A view is walked in batches of at most 4,096 strided runs and 512 KiB. A batch is also the message of a
  two-phase call, so an aggregator needs no list of everybody's pieces, and a round needs no all-to-all. The aggregator learns from
  one allreduce how many bytes will come.
- **An error travels with the agreement** that each round needs anyway. One rank's bad argument therefore fails the call on all before anything is written.
- **Nonblocking calls get a thread,** which runs the same code as a blocking call. With ROMIO that would have deadlocked on its one lock. A
  polled state machine would have kept the hang in the table. The thread copies the program's buffer only under the runtime's lock, since
  after a job-fatal error the program may free it while the thread is still stuck on the disk.
- **A lock is polled for.** A wait in the kernel can be ended only by a signal, and the signals are the program's. The sleep is an eighth of the time
  already waited, and at most 20 ms. The locks belong to the descriptor, so the program cannot drop them by closing another.
- **The shared pointer stays in a hidden file.** We considered keeping it at rank 0, served by a task. But a rank with an unfinished task
  is woken for every datagram, for as long as the file is open. The ordered calls and `MPI_File_seek_shared` no longer touch that file.

## Speed

`bench/file_speed`, 16 ranks as 4 nodes on one host of 32 cores, in MB/s into ext4's page cache. Each figure is the median of three alternating
runs, with the worst in brackets. The first three columns of figures come from one sitting and the last two from another, so compare only within those.

| Case | ROMIO as it was (`dc7c05b`) | ours (`e07afc6`) | the same, filling gaps | flat ROMIO (`ea7b56d`) | ours (`2c4dbbf`) |
|---|---|---|---|---|---|
| one block each, independent write | 3,309 (2,828) | 3,122 (2,970) | | 3,065 (2,986) | 3,009 (2,997) |
| one block each, collective read | 19,180 (18,032) | 19,936 (19,740) | | 23,344 (23,163) | 25,693 (25,182) |
| 3-D volume, collective write | 909 (842) | 1,029 (935) | | 658 (520) | 873 (836) |
| the same, nonblocking | 891 (838) | 1,337 (1,239) | | 664 (631) | 1,130 (1,098) |
| the same, collective read | 831 (814) | 924 (856) | | 665 (612) | 818 (784) |
| the same, independent read | 7,682 (6,562) | 12,918 (12,843) | | 5,998 (5,386) | 13,603 (12,875) |
| the same, **independent write** | 1,628 (1,568) | **284** (263) | 1,547 (1,435) | 1,279 (1,251) | **232** (231) |
| SEG-Y headers and samples in separate **collective writes** | 873 (818) | **493** (467) | 987 (937) | 442 (435) | 494 (445) |
| 8-byte pieces, collective write | 36 (27) | 1,133 (1,013) | | 25 (25) | 1,119 (1,110) |
| 8-byte pieces, **independent write** | 243 (205) | **6** (6) | 209 (188) | 179 (157) | **6** (6) |
| records at the shared pointer | 31 (31) | 31 (31) | | 22 (22) | 30 (28) |
| small collective writes | 26 (23) | 39 (33) | | 20 (17) | 38 (28) |

The three losses are all writes that leave gaps, and each costs a system call for every piece. On one node the SEG-Y case is worse, at 468 against 1,158. With the hint, which is now gone, they
reached 0.86 to 1.13 times the old speed. We kept the safe default, since a slow write is noticed and a lost one is not. Nothing here was measured on NFS or on a parallel
file system, where the costs will differ.

The change also touched the engine and the copying of datatypes. The main job, as 32 ranks on 4 nodes, runs at 1.006 times the speed of `30f0058` over seven
alternating runs, whose ranges overlap. Packing five kinds of datatype takes up to 3.6% more instructions.

## What the model could not see

The model plays healthy jobs on one thread. A reader who looked for other things found these in the first version, and each but the last now has a test.

- The ranks' ranges were summed to see whether work was left. A sum of exactly 2^64 ended a write early, with success.
- Each open file kept its own buffers, which came to 443 MiB for 20 files.
- A rank that could not start a thread, or gave a null handle to `MPI_File_open`, left the others waiting.
- Two threads' relative seeks could undo each other.
- A job that failed during a wait for a file's request reached no error handler.
- `MPI_Test` yielded the core while it held the runtime's lock, which starved the file's thread: 490 ms for a write of 6 ms, with 6 ranks on 2 cores.

[Other people's suites](outside-suites.md#mpi-io) found no wrong data, but they did find a cost. Each nonblocking call started a thread of its own, so on a busy host a 4-byte
`MPI_File_iwrite_at` and its wait took 140 to 202 µs, against ROMIO's 27 to 60, and one of MPICH's tests timed out. The thread now stays for 100 ms, and the call takes 17 to 27 µs.
A small nonblocking collective write is still slower than it was: 173 to 363 µs against 66 to 321.

One more fault came from an old test, which failed by chance. `MPI_Request_free` reported an error only if the request was still pending, and a request can now
complete by itself.
