# A call on a C pointer used the memory that it points to

**Found by.** A tester who tried to break the fix of
[fortran-short-expression-sends-stale-value](fortran-short-expression-sends-stale-value.md).

**How it showed.** With `type(c_ptr) :: p`, `MPI_Isend(p, 8, MPI_BYTE, ...)` delivered the number that `p` points to, without an
error. Under `use mpi`, `1c29f27` and MPICH deliver the pointer. Under `mpi_f08` they have the same fault.

**Cause.** For an argument of assumed rank, gfortran 12 puts the pointer's value where its address belongs. The nonblocking calls
of our `mpi` module have such arguments.

**Fix.** [`mpifort` gives such a call an interface that takes addresses](../../docs/fortran.md#gfortrans-traps), also under
FindMPI. Under `mpi_f08`, a program that means the memory behind the pointer has always worked, although it is not legal, and must not change
in silence. So there the call is mended only if [its count and datatype are those of an address](fortran-c-pointer-changes-its-meaning.md), and is refused otherwise.

**Still open** in code that was compiled without our options, as with MPICH's `mpi_f08`. The compiler does the same with no MPI involved:
for a plain subroutine with such an argument, the descriptor held the target's address. The library gets the same descriptor as for a
`class(*)` variable of 8 bytes, whose address is right, and the pointer's own address is nowhere in the call.

**Test.** `a_c_pointer_under_the_mpi_module`, `a_c_pointer_that_is_an_expression` and `a_c_pointer_under_mpi_f08` in
`languages.fortran.Sections`. `a_c_pointer_under_mpichs_mpi_f08` is expected to fail.

**Cost.** Under `mpi_f08`, a call that means the memory behind the pointer must be rewritten with `c_f_pointer`. If its count and
datatype are 8 of `MPI_BYTE` or 1 of `MPI_AINT`, it now gets the standard's answer in place of the one that it meant.

**Review.** This is of an earlier fix, which refused the call under `use mpi`. A variable, an element, a component and a `value` argument are refused. An ordinary argument, a Fortran pointer and an allocatable one compile, and deliver the
pointer. Ten kinds of `class(*)` buffer are not refused. But `c_loc(x)` [compiled and sent `x`](fortran-c-pointer-expression-escapes.md).
Of the present fix, a later tester ran the tests, and found the faults that are listed with [the edits](fortran-compiler-hides-the-fault.md).
