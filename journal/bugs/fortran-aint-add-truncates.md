# MPI_Aint_add kept 32 bits under mpif.h

**How it showed.** With `mpif.h` and implicit typing, `MPI_Aint_add` and `MPI_Aint_diff` lost the upper half of their results.

**Cause.** MPICH's `mpif.h` does not declare them, so they were default integers.

**Fix.** Our `mpif.h` declares every function of the table that returns an address or a time.
[Binaries that were built with MPICH's](fortran-aint-add-truncates-in-mpich-binaries.md) keep the fault.

**Test.** `languages.fortran.Answers.sums_of_addresses`.

**Cost.** A program that declares the two itself must drop its declarations.

**Review.** The reproduction passes. The cost is real: MPICH's test `aintf` declares the two functions, and no longer compiles. It never
passed, since it uses windows.
