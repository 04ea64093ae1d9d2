# A library's memory was given to another allocator

**Found by.** A tester who tried to break the fix of [fortran-link-without-our-packing](fortran-link-without-our-packing.md).

**How it showed.** A program ran with jemalloc preloaded, and loaded a Fortran library with `RTLD_DEEPBIND`. It crashed when the
library freed an array. It runs on `1c29f27` and on MPICH.

**Cause.** The library's `malloc` is then the C library's. Our check took the place of its `free`, and passed the memory on to the
`free` that `libmpichfort` is bound to.

**Fix.** The check passes memory on to the function that it has replaced. That is the `free` of the first file that it changes. A
file that is bound to another keeps it.

**Test.** `languages.fortran.Sections.a_library_keeps_its_own_allocator`.

**Cost.** In a file with another allocator, only copies that gfortran's library makes are seen.

**Review.** The reproduction and the test pass. Beyond that the change was only read, and nothing was found.
