# A rank without memory left an open, new hints or a change to atomic mode

**Found by.** A tester who tried to break the fix of [file-call-without-memory-splits-ranks](file-call-without-memory-splits-ranks.md).

**How it showed.** One rank's allocation failed in `MPI_File_open`, or rank 0's in `MPI_File_set_info` or `MPI_File_set_view`, and the job hung. After
`MPI_File_set_atomicity` the ranks were out of step, and their next write failed. So were they after an ordered write that had failed on one rank, if another
had no memory for the error's text.

**Cause.** These allocations lay outside `CollectiveFileCall::attempt`: the file's communicator, object and handle, the copy of the hints, and the name of atomic mode's
hidden file. And a rank that could not make the text threw `std::bad_alloc`, so it skipped the taking back that the others do when they catch an `Error`.

**Fix.** The hidden file's name is made inside `attempt`. A rank without memory for the text throws an `Error` of the same class. In the open and the hints the
rank cannot reach the next agreement, so the job fails, unless the open has only one rank.

**Test.** `mpi.CollectivesWithoutMemory` fails each allocation of these calls in turn, on rank 0 and on rank 1.

**Cost.** If all ranks lack memory at the same early point of an open, the job now ends, where the call could have failed on each.

**Review.** The reproduction and the tests pass. On 3 ranks of one machine, allocations were failed in turn, alone and with all that follow, in an open,
a new view, new hints and atomic mode: on the first rank, on the last, on several and on all at once. The open and atomic mode were also tried on three nodes.
The call had the same class on all ranks, and later reads and writes were right, or the job failed and said that memory had run out. None hung. The failures
were injected; a real limit on memory was not tried.
