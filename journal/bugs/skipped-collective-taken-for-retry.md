# A rank that leaves out a refused collective gets its data in the next call

**How it showed.** One rank's `MPI_Bcast` is refused for a negative count, under `MPI_ERRORS_RETURN`. It goes on to its
next `MPI_Bcast`, which returns success with the data of the first. MPICH does the same. Two constructors of
communicators can be paired wrongly in the same way, after one rank alone was refused or ran out of memory.

**Cause.** The rank cannot know whether its second call is another attempt at the first. A program that corrects its
count and calls again has made exactly the same calls up to that point, on every rank, and must get the first
broadcast's data.

**Still open.** No rule gives both programs the right data. To give both an error, the rank would have to know that the
others were not refused, since a program whose ranks were all refused may go on. The others have then perhaps left the
call, or are waiting for this rank and send it nothing. So it could only wait for them, and the correct program that
repeats its call would hang. What could be told apart [has been fixed](aliased-allgather-splits-ranks.md): mistakes that
all ranks make with aliased buffers, and a next call of another function.

**Test.** `mpi.CollectiveLeftovers` has it as an expected failure.
