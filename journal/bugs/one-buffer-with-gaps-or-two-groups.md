# One buffer for input and output was still wrong with gaps, or between two groups

**Found by.** A tester who tried to break the fix of [aliased-gather-wrong-data](aliased-gather-wrong-data.md).

**How it showed.** A gather, scatter or allgather in one buffer succeeded with wrong data if the blocks were columns. Between two groups, so did an
allgather or alltoall of plain numbers.

**Cause.** The rank's own block was copied onto itself piece by piece. Between groups, a leader received before it sent, and the alltoall made no check.

**Fix.** These calls copy the own block aside first. The alltoall is refused, as it is within a group.

**Test.** `one_buffer_with_columns` and `one_buffer_between_groups` in `tests/mpi/collectives_after_errors.c`.

**Cost.** Memory for one block in those calls, even if the datatypes do not overlap. `MPI_BOTTOM` for both is not taken for one buffer.

**Review.** The reproduction and the tests pass. The alltoall's new check was only read: it refuses no two blocks that begin at different
bytes. No variant was run.
