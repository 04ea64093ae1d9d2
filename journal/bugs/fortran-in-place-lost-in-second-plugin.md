# MPI_IN_PLACE was taken for a buffer in a second library

**How it showed.** A program loaded two Fortran libraries with `dlopen`. In the second, a sum in place came out as 0.

**Cause.** The marker is an address in a common block, each library had its own copy, and MPICH's `libmpichfort` knew only the first.

**Fix.** Our `libmpichfort` defines the blocks, and whatever is linked with it uses those. For libraries that were built against MPICH, it
makes itself visible to all that are loaded later. It also accepts the copy of the library that first loaded it. That works
even if the host has no MPI library of its own, as with Python.

**Test.** `languages.fortran.Answers.markers_in_libraries_that_are_loaded_one_by_one`.

**Cost.** Loading our Fortran library puts it and what it needs into the global scope of symbols, even under `RTLD_LOCAL`.

**Review.** A tester read the fix, and ran the reproduction, the test and MPICH's tests of `MPI_IN_PLACE`. All pass. No new variant was tried.
