# A Fortran library that is linked without MPI's libraries got wrong array sections

**Found by.** A tester who tried to break the fix of [fortran-lm-turns-off-the-check](fortran-lm-turns-off-the-check.md).

**How it showed.** The code was compiled with our `mpifort`, made into a shared library with plain `gfortran -shared`, and linked into a program with `mpifort`.
A pointer to a component sent other elements, and a nonblocking receive into a face under `mpif.h` lost its message, both without an error.
Both are right if `mpifort` links the library too.

**Cause.** The library's own link binds its packing to gfortran's version of the two functions, and the program's link cannot change that. A link line that
lacks `-lsluice-packing` and names `-lm` or `-lgfortran` first does the same.

**Fix.** When `libmpichfort` is loaded, and for each library that is loaded later, it finds the files that call MPI's Fortran
names. In their tables of imports it puts our packing in place of gfortran's (`src/fortran/rebinding.cpp`). That depends neither
on the link nor on the order of loading, and leaves all other libraries alone. [A few binaries are out of its
reach](fortran-implicit-interface-loses-section.md).

**Test.** `a_pointer_to_a_component_in_a_library_that_is_linked_without_mpi` and `a_library_of_mpichs_that_is_loaded_later` in
`languages.fortran.Sections`.

**Cost.** Each loaded file's relocations are read once, and so is the section `.comment` of those that pack. `libmpichfort`
defines the profiler's hook `__gmon_start__` to hear of later libraries. A program that is built with `-pg` has its own hook, so
its later libraries are not changed.

**What failed on the way.** At first each call of MPI looked for new libraries. That is too late for a library's first call,
whose argument is packed already.

**Review.** The tests pass. A library of MPICH's was loaded, used and unloaded three times in one process, also with jemalloc or
with `RTLD_DEEPBIND`. With both at once it [crashed](fortran-free-goes-to-another-allocator.md).
