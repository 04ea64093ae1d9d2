# One rank's full heap made a communicator useless

**Found by.** A tester who tried to break the fix of [skipped-collective-taken-for-retry](skipped-collective-taken-for-retry.md).

**How it showed.** One rank of three had a full heap under `RLIMIT_DATA`. Its collective returned `MPI_ERR_NO_MEM`, and it freed memory and called again.
That gave the right data at `1c29f27` in 11 of 18 cases, and now gave errors in all 11. With `MPI_Comm_dup` and `MPI_Comm_split` the job could hang, then as now.

**Cause.** A rank that alone was refused cannot call again. Yet a few hundred bytes were enough for a refusal: a communicator's first collective, a request or a
first message to a peer needs them.

**Fix.** A rank holds a spare block of 120 KiB. A collective that finds no memory before it has begun frees that and starts again, which the library
knows to be a second attempt. A constructor frees it beforehand. The rank takes it back when there is room. A call that lacks more than that is still refused, and cannot be repeated by one rank alone.

**Test.** `test_none_is_refused_for_a_full_heap` in `mpi.CollectivesWithoutMemory`. All 18 cases above now succeed at the first call.

**Cost.** 120 KiB of each rank's heap, which is not touched otherwise.

**What failed on the way.** Nothing. Undoing the earlier fix would have brought wrong data back.
