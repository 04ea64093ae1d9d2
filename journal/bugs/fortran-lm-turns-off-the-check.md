# Linking with -lm brought back wrong elements and lost receives in Fortran

**Found by.** A tester who tried to break the fix of [fortran-link-flags-break-serial-tools](fortran-link-flags-break-serial-tools.md).

**How it showed.** After `mpifort program.f90 -lm`, an `MPI_Allreduce` of a pointer to a component summed other elements, and an `MPI_Irecv` into `a(2,:)` under
`mpif.h` lost its message without an error. `-lgfortran` did the same. Before that fix, both were [right or refused](fortran-packed-copies.md) with either option.

**Cause.** `mpifort` names our libraries after the user's arguments, and `gfortran` puts `-lgfortran` in front of a user's `-lm`. The program then gets gfortran's
packing functions, and not ours.

**Fix.** `mpifort` moves those two options behind our libraries.

**Still open** for a link that does without `mpifort`, as CMake's does, and names `-lm` or `-lgfortran` before MPI's libraries. Naming
`-lmpichfort` first of all brought the check back in a trial with three linkers, but a static profiling library would then come too late. A
separate library with only the two packing functions, named first by a `-Wl` option, should do. That has not been tried.

**Test.** `languages.fortran.Sections.a_pointer_to_a_component_in_a_program_that_is_linked_with_lm`. The test after it shows the open case, and is
expected to fail.

**Cost.** None.
