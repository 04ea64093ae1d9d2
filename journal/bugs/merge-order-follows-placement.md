# The order of a merge followed the placement

**How it showed.** Under another launcher with a cyclic placement, `MPI_Intercomm_merge` with equal `high` put the other
group first, which changed the bits of a sum.

**Cause.** The groups were ordered by `RankId`, which counts machine by machine.

**Fix.** They are ordered by rank in the world.

**Test.** `mpi.intercommunicators.scattered`.

**Cost.** None.

**Review.** The reproduction and the test pass. No variant was tried.
