# An atomic read returned half of a dead rank's write

**How it showed.** A rank was killed in the middle of an atomic write, and the others read the half-written record with
success.

**Cause.** The kernel drops a dead process's locks before anyone hears of the death.

**Fix.** A writer notes its range in a hidden file, and takes the note away before it unlocks. A reader that has the lock and
finds a note on its range waits for the job-fatal error. A background write that the job's failure cuts short leaves its note
too. Letting the agent keep the lock alive would not have covered the death of the agent.

**Test.** `files.locks.a_dead_ranks_half_write_is_not_read`.

**Cost.** `MPI_File_set_atomicity` now fails if the hidden file cannot be made, unless the file is read-only or has one rank.
An atomic write of 64 bytes took 8.3 µs and not 4.3, and a read 6.6 and not 3.9, which includes the check for [a
waiter](atomic-write-starves.md). The figures are rough: medians of five runs of 4 ranks as 2 nodes, on ext4 on a busy
virtual host. A read also fetches up to 16 bytes for each rank, and on NFS each use of the notes takes a lock.

**Review.** The reproduction passes. That is 25 jobs with a killed writer. The notes brought a new fault: on a full disk, an
atomic write into preallocated space failed, since its note found no room.
