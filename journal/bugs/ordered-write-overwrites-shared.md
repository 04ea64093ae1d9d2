# An ordered write overwrote another thread's shared write

**How it showed.** A thread's `MPI_File_write_shared` succeeded while its rank waited in `MPI_File_write_ordered`, and was
then overwritten. `MPI_File_seek_shared` from the current position could undo such a write's move too.

**Cause.** The collective calls read the pointer before they waited for the other ranks, and moved it later.

**Fix.** They first wait for all ranks, and then read and move the pointer under a mutex that the `_shared` calls also take.
Taking the mutex before the wait could deadlock, since a late rank may be waiting for that other thread.

**Test.** `files.pointers.an_ordered_write_leaves_room_for_another_threads` and
`collective_moves_lose_no_other_threads_write`.

**Cost.** None for the ordered calls. `MPI_File_seek_shared` has one more allreduce, and `MPI_File_set_view` two.

**Review.** The reproduction passes. In 12 jobs of 5 ranks, two threads on each appended records while a third made ordered
writes, seeks and syncs, and writes failed at random. None of a million confirmed records was lost, and no split was reported.
