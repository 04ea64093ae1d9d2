# A collective without memory aborted its rank

**How it showed.** An `MPI_Reduce` of 2 MiB that could not get its scratch space ended with SIGABRT, despite
`MPI_ERRORS_RETURN`.

**Cause.** An exception in an algorithm's coroutine called `std::terminate`.

**Fix.** `BlockPool` has a reserve of 8 MiB for when the heap has nothing, so the collective succeeds. Beyond that, as
with a user's operation on elements of many megabytes, the job fails and every rank's call returns an error that names
the rank and the cause. An ordinary error would not be safe there. Others have the rank's messages and wait for more,
and a program that repeated the call would be matched with their next one.

**Test.** `mpi.CollectivesWithoutMemory` runs long blocking and nonblocking collectives while one rank can allocate no
scratch space, and then ones that exceed the reserve.

**Cost.** 8 MiB of address space in each rank, which is not touched otherwise.

**Review.** The reproduction and the test pass. The paths that fail the job were only read, and no variant was tried.
