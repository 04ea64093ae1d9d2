# Some collectives with unequal counts still succeeded

**Found by.** A tester who tried to break the fix of [unequal-lengths-give-wrong-data](unequal-lengths-give-wrong-data.md).

**How it showed.** A rank that had the counts of `MPI_Reduce_scatter`, or of `MPI_Allgatherv` between two groups, in another order got data
from the wrong place. A broadcast that was longer by 65,521 numbers at its root was cut. Each returned `MPI_SUCCESS`.

**Cause.** The first two had no stamp. In the third the stamps are equal. One rank noticed the longer piece and passed that on as an empty
message, but the others expected an empty last piece.

**Fix.** Reduce-scatters and the collectives between two groups bear stamps. A message that stands for spoilt data has a stamp of its own.

**Test.** `counts_in_another_order` in `tests/mpi/collectives_after_errors.c`, and `mpi.UnequalLengths`.

**Cost.** A reduce-scatter of unequal lengths may report `MPI_ERR_OTHER` where it reported `MPI_ERR_TRUNCATE`.

**Review.** Both reproductions pass. [Random legal programs](skipped-collective-taken-for-retry.md) got no false alarm from groups of unequal sizes
and shares, from empty blocks, or from any count on a rank that gives `MPI_PROC_NULL`. No new wrong lengths were tried.
