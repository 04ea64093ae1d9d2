# An alltoall waited for ever for an empty block

**How it showed.** A receiver in `MPI_Alltoallv` allowed for more than came, as the documents permit, and hung when
nothing came. One that allowed for nothing was not told that it had lost a block.

**Cause.** Empty blocks were neither sent nor received, and each end judged that by its own count.

**Fix.** Every block is sent and received.

**Test.** `empty_blocks` in `tests/mpi/collectives_after_errors.c`.

**Cost.** A sparse `MPI_Alltoallv` or `MPI_Alltoallw` now takes a message for every pair of ranks, as a dense one does.
With two blocks for each of 32 ranks, as 4 nodes on 4 busy cores, a call went from roughly 0.15 to 0.62 ms. The factor
grows with the number of ranks. The neighbourhood collectives send only along their edges, and are the way to avoid
that.

**Review.** The reproduction passes, as do the tests of collectives from MPICH 4.1.3 that were run. Reading the other receives
that may be short showed none that leaves out an empty block.
