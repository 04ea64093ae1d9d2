# A Fortran library that is linked without MPI's libraries gets wrong array sections

**Found by.** A tester who tried to break the fix of [fortran-lm-turns-off-the-check](fortran-lm-turns-off-the-check.md).

**How it showed.** The code was compiled with our `mpifort`, made into a shared library with plain `gfortran -shared`, and linked into a program with `mpifort`.
A pointer to a component sent other elements, and a nonblocking receive into a face under `mpif.h` lost its message, both without an error.
Both are right if `mpifort` links the library too.

**Cause.** The library's own link binds its packing to gfortran's version of the two functions, and the program's link cannot change that. A link line that
lacks `-lsluice-packing` and names `-lm` or `-lgfortran` first does the same.

**Still open.** No fix was tried, since nothing of ours takes part in that link. To answer to gfortran's version too would put our packing into every Fortran
library of the process, and would still depend on the order of loading.

**Test.** `languages.fortran.Sections.a_pointer_to_a_component_in_a_library_that_is_linked_without_mpi`, which is expected to fail.
