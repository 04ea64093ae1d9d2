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

**Review.** The reproduction passes. Eleven collectives, most of them in place, ran in all three forms while each allocation of a rank failed in turn, and again with a really full
heap, on one node and on two. With up to 800 bytes a rank, none failed or gave wrong data. Eight constructors passed with a full heap, also on a second thread, but
[`MPI_Comm_create_group` did not](full-heap-hangs-a-groups-constructor.md). With 160 KB a rank, an allocation can fail after the call has begun, and the job then ends with the documented
error although the block is still held; `1c29f27` aborts there. Short-lived threads that made communicators side by side were clean under TSan.
