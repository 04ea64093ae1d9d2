# A copy that no request touched ended the job

**Found by.** A tester who tried to break the fix of [fortran-packed-copies](fortran-packed-copies.md).

**How it showed.** Under `mpif.h`, `MPI_Irecv(a(1,:), 0, ...)` ended the job with "the buffer was a copy of an array section". A persistent receive of such a
section from `MPI_PROC_NULL` could not be started. The standard forbids both, but they are harmless and used to work.

**Cause.** Every request that was given a copy was taken to use it.

**Fix.** A message's buffer is not watched if its count is 0 or its peer is `MPI_PROC_NULL`.

**Test.** `discarded_copies.f90` in `languages.fortran.Sections.nonblocking_under_mpif_h`.

**Cost.** None.

**Review.** The reproduction and the test pass, and the generated condition of each of the 25 calls was read. `MPI_Isendrecv` and `MPI_Isendrecv_replace` with only their sending half
idle, and a receive from any source, are still refused if they would fill a copy. An empty section works, and a message for a receive of count 0 is reported as truncated.
