# mpifort did not refuse a C pointer that is an expression

**Found by.** A tester who tried to break the fix of [fortran-c-pointer-sends-its-target](fortran-c-pointer-sends-its-target.md).

**How it showed.** Under `use mpi`, `MPI_Isend(c_loc(x), 8, MPI_BYTE, ...)` delivered `x` without an error. At `1c29f27` it delivered the pointer.

**Cause.** Every expression was let through, for the sake of `c_null_ptr` as an unused buffer.

**Fix.** Only a constant null pointer is let through. The others were refused, and are [now mended](fortran-c-pointer-sends-its-target.md).

**Test.** `a_c_pointer_that_is_an_expression` in `languages.fortran.Sections`.

**Cost.** None of its own.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. 24 other buffers were inspected before and after the fix, among them ten kinds of `class(*)`, a named null pointer, `c_null_funptr`,
`transfer(c_loc(x), 0_8)` and an array of C pointers. Only `c_loc(x)` in a nonblocking call was newly refused.
