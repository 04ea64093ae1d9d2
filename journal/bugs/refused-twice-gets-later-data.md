# After a refusal, a rank could stay one collective ahead or behind

**Found by.** A tester of the core, on the running system, and a tester who tried to break the fix of
[aliased-allgather-splits-ranks](aliased-allgather-splits-ranks.md).

**How it showed.** Broadcasts succeeded with a later broadcast's data, after one rank's `MPI_Scatter` had been refused twice, or after it alone had
made a call that was refused. They got an earlier one's if `MPI_Comm_dup` came between a refused broadcast and the next.

**Cause.** Each attempt counted as a call. Constructors were not seen at all. Nothing checked the guess that the others had made the call.

**Fix.** All attempts count as one call, and constructors end them. The [stamp of a rank's calls](skipped-collective-taken-for-retry.md) turns
a wrong guess into errors.

**Test.** `mpi.CollectiveLeftovers`.

**Cost.** A root that is refused in two calls of one function, which the others complete, now gets errors afterwards, where it stayed in step.

**Review.** Both reproductions pass. In [random programs](skipped-collective-taken-for-retry.md), ranks that were all refused, each
between one and three times, stayed in step whether they then repeated the call or went on.
