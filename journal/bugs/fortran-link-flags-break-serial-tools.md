# Our link flags broke Fortran tools that use no MPI

**Found by.** A tester who tried to break the fix of [fortran-packed-copies](fortran-packed-copies.md).

**How it showed.** A CMake project gave `MPI_Fortran_LINK_FLAGS` to all of its executables, and MPI's libraries only to some. The others no longer linked,
for want of `__wrap__gfortran_internal_pack`.

**Cause.** `mpifort` had the linker rename gfortran's two packing functions, and only `libmpichfort` had the new names.

**Fix.** The flags are gone. `libmpichfort` defines the two functions under their own names, with a symbol version of ours, and comes before `libgfortran`
in the link. A program that was linked without it asks for gfortran's version, and still gets that.

**Test.** `languages.layers.Fortran.cmakes_link_flags_suit_a_tool_without_mpi`.

**Cost.** A link that named `-lgfortran` before our library got gfortran's functions, and so neither the check nor the mended pointers, until
[a later fix](fortran-lm-turns-off-the-check.md).

**Review.** The reproduction and the test pass. The check and the mended pointers also hold with `gold`, `lld`, `-flto`, `-static-libgfortran`, `-no-pie`, `-fopenmp` and
`--gc-sections`, behind a library that needs `libgfortran`, and inside a shared library. But the cost is greater than it says: a plain `-lm` is such a link, and
[gives wrong answers again](fortran-lm-turns-off-the-check.md).
