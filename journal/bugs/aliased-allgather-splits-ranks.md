# A mistake that all ranks made was refused on only one

**How it showed.** All ranks called `MPI_Allgather(&all[rank], ..., all, ...)`. Only rank 0 was refused, and the others
took its next collective for this one.

**Cause.** Views were compared by base and offset, and not by address. But comparing addresses is not enough. In a
gather, scatter or reduce only the root can see the mistake, and in `MPI_Allgatherv` or `MPI_Reduce_scatter` a rank with
an empty block cannot. The same split came from `MPI_IN_PLACE` on every rank of an `MPI_Reduce`, and from a bad tag or
remote leader in the constructors of intercommunicators, which only the leader looks at.

**Fix.** Those collectives now work in place, which gives the result that the program meant. `MPI_Alltoallv` looks at
every block, and not only at the rank's own. A leader tells its group of its mistake. For the mistakes that remain,
`CallHistory` counts a refused call as made once the rank goes on to another function, so that the others' messages for
it match nothing. A next call of the same function [fails](skipped-collective-taken-for-retry.md).

**Test.** `tests/mpi/collectives_after_errors.c`.

**Cost.** Programs are no longer told of these aliased buffers, as they are by MPICH. A rank that alone makes an extra
collective call with bad arguments, and then calls another function, is now out of step, as it would be after any extra
collective.

**Review.** The reproduction passes. The counting of refused calls did not hold: a second refusal, a constructor in between, or a
refused call on one rank alone [each gave wrong data](refused-twice-gets-later-data.md), and the last had worked before. MPICH's
test `errors/coll/noalias` now fails, which is the cost above.
