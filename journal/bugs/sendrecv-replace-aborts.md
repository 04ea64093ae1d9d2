# MPI_Sendrecv_replace aborted if it found no memory

**How it showed.** With no room for its temporary, the rank died of SIGABRT despite `MPI_ERRORS_RETURN`.

**Cause.** The temporary was allocated after the send had started, when the call could no longer return.

**Fix.** It is allocated first, so the call returns `MPI_ERR_NO_MEM` with nothing sent or received, and may be tried
again.

**Test.** `e2e.requests.Requests.calls_without_memory`.

**Cost.** A short exchange now also allocates the temporary, without touching it.

**Review.** The reproduction and the tests pass. The code was read for other ways to the same end, and none was found.
No variant was run.
