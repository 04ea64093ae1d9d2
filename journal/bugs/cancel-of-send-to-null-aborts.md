# Cancelling a persistent send to `MPI_PROC_NULL` aborts the rank

**Found by.** An independent review of the release.

**How it showed.** `MPI_Send_init` to `MPI_PROC_NULL`, `MPI_Start` and `MPI_Cancel` ended the job with an internal error.

**Cause.** `MPI_Cancel` passed the send to the endpoint, which knows no such peer. An `MPI_Isend` to nobody usually has a handle of its own kind, and never got so far.

**The same mistake elsewhere.** The synchronous and ready forms had it, and so had `MPI_Isend` and its kin once the program held more than 256 such handles. Buffered sends and receives did not. One check now covers all.

**Test.** `test_no_kind_of_send_is_cancelled` in `tests/mpi/null_peers.c`.
