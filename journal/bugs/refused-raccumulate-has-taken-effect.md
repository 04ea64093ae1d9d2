# `MPI_Raccumulate` gives `MPI_ERR_NO_MEM` after it has taken effect

**Found by.** An independent tester of the core, who filled a rank's heap under `RLIMIT_DATA`.

**How it showed.** On a window of `MPI_Win_allocate`, the call failed, the program repeated it, and the sum was 2 and not 1, in 3 of 3 jobs.

**Cause.** An access to mapped memory was carried out before its request was allocated. One through a server already made its request first.

**Fix.** The request comes first, in the one place through which all four calls with a request go.

**Test.** `a_refused_accumulate_has_added_nothing`, in `mpi.CollectivesWithoutMemory`.

**Cost.** None.
