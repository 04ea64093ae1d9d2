# Our mpifort exposes a fault of gfortran 12 in strings of deferred length

**Found by.** A tester who tried to break the fix of [fortran-packed-copies](fortran-packed-copies.md).

**How it showed.** `call check(shots%names(2:4:2))` passed other elements, for `character(:), allocatable :: names(:)` and a dummy argument of fixed shape.
The call need have nothing to do with MPI. Plain `gfortran` gets it right when it optimises, and wrong at `-O0`.

**Cause.** The compiler [begins such a section at the wrong place](fortran-compiler-hides-the-fault.md) whenever it makes a descriptor for it. It
makes none when it copies in line, and `mpifort` turns that off.

**Still open.** The descriptor has the wrong address and nothing else to tell it by. Dropping `-fno-inline-arg-packing` would mend this, but then an optimised
`MPI_Irecv` into a halo's face would again lose its data in silence under `mpif.h`. We judged that to be worse. For a local array of such strings, the compiler
also gets contiguous sections, dummy arguments of assumed shape and `print` wrong at `-O2`, so few working programs can have these sections.
Giving `mpifort` the option `-finline-arg-packing` restores the compiler's own behaviour.

**Test.** `languages.fortran.Sections.a_strided_section_of_strings_of_deferred_length`, which is expected to fail.
