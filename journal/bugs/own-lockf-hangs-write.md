# The program's own lock hung its write

**How it showed.** A program that held a `lockf` on its output waited for ever in `MPI_File_write`, on NFS or in atomic mode.

**Cause.** Our locks belong to the descriptor, and so conflict with those of the same process.

**Fix.** When a lock is refused, we ask who holds the range. If it is this process, its lock keeps the others out as well as
ours would, so we lock only what is on either side. Its read lock would let other ranks see half of an atomic write, so that
is `MPI_ERR_FILE_IN_USE`. A lock that the program took with `F_OFD_SETLK`, or on NFS with `flock`, names no process, and is
waited for as in MPICH.

**Test.** `files.locks.the_programs_own_lock_is_no_obstacle`, `the_rest_of_a_range_is_still_locked` and
`the_programs_read_lock_fails_an_atomic_write`.

**Cost.** One more `fcntl` each time that a lock is refused.

**Review.** The reproduction passes. Beyond that the reviewer only read the code, and found no fault.
