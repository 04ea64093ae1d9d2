# An empty subarray that MPICH makes was refused

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** With 5 rows on 4 ranks and blocks of 2, the last rank's subarray has no rows and starts at row 6. MPICH 4.0.2 makes it.
Here it was `MPI_ERR_ARG`.

**Cause.** The check that a subarray lies inside its array also applied to one with no elements.

**Fix.** An empty subarray may start anywhere that is not negative. The tester listed other erroneous calls that MPICH accepts, which stay errors,
and docs/mpi.md now names them:

- A receive count that is too large in a collective, `MPI_Unpack` of more than is left, and `MPI_DISTRIBUTE_NONE` over several processes. Accepting
  these leaves data stale, or elsewhere than the program may expect.
- A file type with a negative displacement, which reaches bytes before the view. The document wrongly said that MPICH refuses it too.
- A broadcast of no items of an uncommitted type, and a grid with a size of 0. They are harmless, but a program that relies on them is
  unlikely: it could never send an item of that type, or give the grid a rank.

**Test.** `an_empty_subarray_may_start_beyond_the_array` in `tests/mpi/mpich_leniency.c`.

**Cost.** None.

**Review.** Four ranks wrote the 5 rows through such views, and the file was right. `MPI_Type_get_contents` gives the start as it was passed. A negative length, and a
subarray with elements beyond its array, are still refused.

**Review.** The reproduction and the test pass. With an empty subarray as the last rank's file view, a collective write gave the same file as on MPICH. The extent of a copy
and the start from `MPI_Type_get_contents` were the same too. A start of `INT_MAX` was accepted, and a subarray with elements beyond the array was still refused.
