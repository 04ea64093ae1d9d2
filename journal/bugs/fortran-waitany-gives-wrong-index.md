# MPI_Waitany named the wrong request

**How it showed.** With `use mpi_f08`, `MPI_Waitany`, `MPI_Testany`, `MPI_Waitsome` and `MPI_Testsome` counted from 0. In the older
interfaces, "none" was `MPI_UNDEFINED + 1`.

**Cause.** MPICH's `libmpichfort` never added 1 in the first case, and always did in the second.

**Fix.** In [our own Fortran layer](../fortran-layer.md) all three interfaces share one conversion.

**Test.** `languages.fortran.Answers.indices_of_requests`, built with our `mpifort` and with MPICH's.

**Cost.** A program that made up for the fault by adding 1 itself now gets an index that is too high.

**Review.** The reproduction passes, and so does `MPI_Waitsome` on strided arrays of null requests. A binary with an `RPATH`
[still got MPICH's layer](rpath-keeps-mpich-fortran.md) and its index, and so did one whose layer is called `libmpifort`.
