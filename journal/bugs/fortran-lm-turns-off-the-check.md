# Linking with -lm brought back wrong elements and lost receives in Fortran

**Found by.** A tester who tried to break the fix of [fortran-link-flags-break-serial-tools](fortran-link-flags-break-serial-tools.md).

**How it showed.** After `mpifort program.f90 -lm`, an `MPI_Allreduce` of a pointer to a component summed other elements, and an `MPI_Irecv` into `a(2,:)` under
`mpif.h` lost its message without an error. `-lgfortran` did the same. Before that fix, both were [right or refused](fortran-packed-copies.md) with either option.

**Cause.** `mpifort` names our libraries after the user's arguments, and `gfortran` puts `-lgfortran` in front of a user's `-lm`. The program then gets gfortran's
packing functions, and not ours.

**Fix.** `mpifort` names one more library, `libsluice-packing.a`, which is a linker script. It adds two stubs to the program, and assigns gfortran's two
names to them. An assignment wins over any library's definition, so the order no longer matters. CMake lists the script with MPI's libraries, and so
tools without MPI never see it. It defines no name of MPI's, so a profiling library is not affected. `libmpichfort` still defines the two functions as
well, for link lines that lack the script.

**Test.** `languages.layers.Fortran.cmake_may_name_libm_before_mpi`, and `languages.fortran.Sections.a_pointer_to_a_component_in_a_program_that_is_linked_with_lm`
with the test after it. By hand, the script held with GNU ld, gold and lld, each with `-static-libgfortran`, `-no-pie`, `--gc-sections`, a static profiling
library and inside a shared library, and with `-flto` for the first two.

**Cost.** One more jump in each packing. A link line that was written by hand, or cached by CMake earlier, must gain `-lsluice-packing`, or it still depends on the order.

**What failed on the way.** At first `mpifort` moved the two options behind our libraries, which did nothing for CMake. `--wrap` with an object in a `-Wl` option
worked, but needed a packing of its own for tools without MPI, and would miss projects that use only `MPI_Fortran_LIBRARIES`. Weak stubs under gfortran's
own names lost to a static `libgfortran` without a word.

**Review.** A pointer to a component and a nonblocking receive into a face were both tried, from the unpacked package at another prefix. The fix held with GNU ld,
gold and lld: in separate steps, with the script named twice or before the objects, from `mpicc`, beside serial Fortran libraries, in a shared library, and in a
plugin whose host had loaded `libgfortran`. It held under make and libtool, and under CMake with static and shared libraries below C and C++ programs. But it broke links
[with mold](fortran-script-breaks-mold.md) and links that [name MPICH's folder](wrapper-links-mpichs-library.md), as Meson's do. And a library that is
[linked without MPI](fortran-link-without-our-packing.md) still gets gfortran's packing.
