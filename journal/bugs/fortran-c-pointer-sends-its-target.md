# A call on a C pointer used the memory that it points to

**Found by.** A tester who tried to break the fix of
[fortran-short-expression-sends-stale-value](fortran-short-expression-sends-stale-value.md).

**How it showed.** With `type(c_ptr) :: p`, `MPI_Isend(p, 8, MPI_BYTE, ...)` delivered the number that `p` points to, without an
error. Under `use mpi`, `1c29f27` and MPICH deliver the pointer. Under `mpi_f08` they have the same fault.

**Cause.** For an argument of assumed rank, gfortran 12 puts the pointer's value where its address belongs. The nonblocking calls
of our `mpi` module have such arguments.

**Fix.** `mpifort` refuses such a variable in those calls. An array of pointers is passed rightly.

**Still open** under `mpi_f08`, and in code that `mpifort` did not compile itself. The library gets the same descriptor as for a
`class(*)` variable of 8 bytes, whose address is right. `mpifort` could refuse it under `mpi_f08` too. It does not, because a
program that means the memory behind the pointer works there, on MPICH as well.

**Test.** `a_c_pointer_under_the_mpi_module` in `languages.fortran.Sections`, and `a_c_pointer_under_mpi_f08`, which is expected to
fail.

**Cost.** A legal call that worked under `use mpi` on `1c29f27` must be rewritten.

**Review.** A variable, an element, a component and a `value` argument are refused. An ordinary argument, a Fortran pointer and an allocatable one compile, and deliver the
pointer. Ten kinds of `class(*)` buffer are not refused. But `c_loc(x)` [compiled and sent `x`](fortran-c-pointer-expression-escapes.md).
