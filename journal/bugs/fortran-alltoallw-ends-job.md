# Alltoallw ended the job under mpi_f08

**How it showed.** `MPI_Neighbor_alltoallw` on a Cartesian communicator ended the job, and so did `MPI_Alltoallw` on an
intercommunicator with groups of different sizes.

**Cause.** MPICH's `libmpichfort` copied the arrays of datatypes, and worked out their lengths as if every topology were a distributed
graph and every communicator had one group.

**Fix.** A handle is the same integer in both languages, so [our own Fortran layer](../fortran-layer.md) passes the arrays on as they are.

**Test.** `languages.fortran.Answers.alltoallw_with_more_peers_than_ranks`.

**Cost.** None.

**Review.** A tester read the fix, and ran its test and MPICH's tests of `MPI_Alltoallw`. All pass. No new variant was tried.
