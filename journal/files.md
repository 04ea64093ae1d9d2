# MPI-IO: linking ROMIO, and keeping its failures from becoming hangs

*Overturned: ROMIO lost data, and [has been replaced](files-of-our-own.md).*

**Problem.** Seismic jobs read and write their volumes with MPI-IO, directly or through HDF5, and Sluice refused
every file call. Good MPI-IO means two-phase collective I/O, data sieving, shared file pointers and NFS's locking rules.
None of that is our idea, and ROMIO, which MPICH and most of its derivatives use, has it all.

## How to get ROMIO

| Option | Outcome |
|---|---|
| Write our own | Not tried. It would be thousands of lines, and users' hints would mean nothing to it |
| Load it from the system's `libmpich.so` | Fails: inside that library ROMIO calls MPICH's datatype code directly |
| Link its objects from `libmpich.a`, and export its functions as they are | Passes HDF5's main tests, but has the faults in the next section |
| Link its objects into a library of their own, and call it through our own functions | Chosen |

The library holds nothing but MPICH's objects, so the boundary between the two licences is the file. What those objects
import, we export. Some imports are renamed with `objcopy` first (`renamed_imports.txt`), which lets us stand between ROMIO and the
system calls without touching the program's own. The library is loaded at the first file call, so other programs pay nothing for it.

## What ROMIO does when things go wrong

We read its error paths before writing the glue, and found four things that Sluice cannot pass on.

1. A failed `pwrite` always gives `MPI_ERR_IO`, even when the disk is full.
2. In a collective call, the rank whose write failed leaves the loop of exchanges at once. The other ranks wait for it for ever.
3. A nonblocking call treats a failed asynchronous transfer as one that has not finished, so its wait never returns. A short
   transfer counts as complete.
4. It ignores the codes of nearly all the MPI calls that it makes. With `MPI_ERRORS_RETURN` in a job that has lost a rank, it would go on
   with offsets that it never received, and could write anywhere in the file.

One rule removes the first three: **ROMIO is never told that a transfer has failed.** Our stand-ins for its system calls record the error and
report success, and write nothing more for that operation. ROMIO finishes its protocol on every rank, and we report the error
afterwards. A blocking collective call ends with one extra `MPI_Allreduce` of the error, so that all ranks get the same class.

A nonblocking collective call cannot do the same simply. Its reduction would be one more step that moves only while the program
tests, after the data is safe. Its error is reported where it happened, and is shared in the next blocking collective call.

For the fourth, errors of the MPI calls that ROMIO makes are thrown as C++ exceptions through its C frames, to the file call
that the program made. Debian's objects have the unwinding tables for that. It leaks what ROMIO had allocated, which is
a fair price in a job that has failed or a call that was wrong.

## A hang that we had not foreseen

MPICH's test `i_aggregation1` starts four nonblocking collective writes on one file, and hung on Sluice. ROMIO gives each a state machine
that starts its next `MPI_Ialltoall` or `MPI_Iallreduce` on the file's communicator whenever it finds the last one finished. With
several machines running, ranks find them finished in different orders, and then match one call's collectives with another's. The calls
also share the file's one collective buffer. By our reading MPICH has the same race, and passes when its messages happen to arrive in order.

So a file's nonblocking collective calls now wait in a queue, and ROMIO sees one at a time. A call that has to wait moves the file
pointer at once, and is later made with an explicit offset. A blocking collective call first empties the queue. Testing any of these requests
advances the queues of all files, so ranks may wait for them in different orders.

## Smaller choices

- **Error handlers are ours.** ROMIO believes that every file's errors return. We call the handler after ROMIO's lock is free, and
  we know which handles are open, so a closed one is never followed. ROMIO gets bare classes as its codes, because it sends them to other ranks.
- **Large counts.** ROMIO 4.0.2 has `_c` functions, but they assert that the count fits an `int`. We give it one item of a type that spans the buffer.
  It also cannot take apart a type from a `_c` constructor, so we describe such types to it in the `int` form.
- **Nonblocking calls are polled**, as in MPICH. Running ROMIO's blocking calls on a thread of ours would give real overlap, but that thread would
  hold ROMIO's one lock while it waited for other ranks, and the program's next file call could then deadlock. It was not tried.
  MPICH's waits for these requests spin. Ours sleep for an eighth of the time already waited, and for 1 ms at most.
- **Freeing a pending request waits for it.** At first such a request was leaked, since nothing polled it any more, and its write could
  still be under way when the file was closed. We could have kept a list of freed requests, to be polled by later file calls and emptied by
  `MPI_File_close`, but an error would then have had no call to return it. An independent transfer waits for the disk alone, so waiting
  is only delay. A collective one would wait for other ranks, and the standard forbids freeing it, so that is refused.
- **The test of a slow file system** needs no special file system. Another rank holds a lock on the file, which stalls an atomic write in the
  kernel, and lets go only after it has exchanged long messages with the stalled rank.
