# The markers of a program without underscores were still missed in two cases

**Found by.** A tester who tried to break the fix of
[fortran-no-underscoring-loses-in-place](fortran-no-underscoring-loses-in-place.md).

**How it showed.** A program that was built with MPICH and `-fno-underscoring` had its `MPI_IN_PLACE` taken for data if it was
also built with `-flto`, or was started as an argument of the dynamic loader.

**Cause.** `-flto` makes the blocks local, and only global ones were looked for. Under the loader, `/proc/self/exe` is the loader.

**Fix.** Local variables count too. Under the loader, the program's path comes from the auxiliary vector, which the loader
corrects since glibc 2.36. The search for the compiler's version uses the same path.

**Test.** `the_markers_of_a_program_of_mpichs_that_is_optimised_whole` and
`the_markers_of_a_program_that_is_started_through_the_loader` in `languages.fortran.Answers`.

**Cost.** None.

**Review.** The reproduction passes. The markers were right with `-flto` and the loader together, also with `-no-pie`, with gold
and with the loader's `--argv0`. Nothing was found.
