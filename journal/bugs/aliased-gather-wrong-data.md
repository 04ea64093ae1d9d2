# A gather or scatter in one buffer was wrong unless the root was rank 0

**Found by.** A tester of the MPI interface, on the running system.

**How it showed.** After `MPI_Gather(buf, ..., buf, ..., 3)` the root's block held rank 0's data, and a scatter sent rank 0 the root's block.

**Cause.** The root's own data lies in rank 0's block, which was written or sent while that data was being copied.

**Fix.** Such a gather copies first, and such a scatter last.

**Test.** `one_buffer_at_the_last_rank` in `tests/mpi/collectives_after_errors.c`.

**Cost.** None with separate buffers.

**Review.** The reproduction passes. Blocks that are columns, and intercommunicators, [were still
wrong](one-buffer-with-gaps-or-two-groups.md).
