# A failed job leaves the hidden files of MPI-IO behind

**Found by.** The developers, who had written it down as a limit.

**How it showed.** After a failed job, the hidden files of atomic mode and of the shared file pointer stay beside the real one.

**Why it is no bug.** It is the close that promises to remove them, and a failed job completes none. [The manual](../../docs/mpi.md#files) says that they stay. The note of an atomic write
must outlive its writer, since it is how [a later read learns that the write is half done](restart-reads-half-an-atomic-write.md).

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
