# A collective that the Fortran layer refused left its data for the next

**Found by.** A tester who tried to break the fix of [fortran-section-in-collectives](fortran-section-in-collectives.md).

**How it showed.** Under `MPI_ERRORS_RETURN`, one rank's `MPI_Ibcast` into `points%x` was refused. Its following `MPI_Bcast`
succeeded, with the data of the first.

**Cause.** The C functions count a refused collective, so that the ranks stay in step. The Fortran layer refuses before it calls them.

**Fix.** Its refusals are counted in the same way.

**Test.** `languages.fortran.Sections.a_refused_collective_leaves_no_data_for_the_next`.

**Cost.** None.

**Review.** The reproduction passes. `MPI_Ibcast`, `MPI_Bcast_init`, `MPI_Iallreduce` and `MPI_Bcast` with a large count were refused on one rank of three and on
all, and then repeated. Two were followed by another call instead. Every answer was right. Collective calls on files were not tried.
