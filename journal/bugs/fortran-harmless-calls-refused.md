# mpifort refused calls that would have worked

**Found by.** Testers who tried to break the fixes of
[fortran-implicit-interface-loses-section](fortran-implicit-interface-loses-section.md) and
[fortran-associate-name-loses-its-stride](fortran-associate-name-loses-its-stride.md).

**How it showed.** These did not compile:

- a call of the program's own procedure with a name such as `mpi_ibcast`, on an expression;
- `MPI_Iallgather('a,b,c', n + 1, ...)` and `MPI_Isend(c_null_ptr, 0, ...)` under `mpif.h`;
- a call on an associate name for `rows(1, j:j)` or for an empty row, or on the first element of any row.

**Cause.** `mpifort` knew procedures by their names in the source. It split arguments at the commas inside a string, and so took
a count for a buffer. It did not know that a C pointer is short enough to be copied. And it looked at no count, and at no extent
but a constant 1.

**Fix.** It reads the names that the linker gets, which differ for module procedures and internal ones, and skips strings. It lets
an associate name through if it can see that the name has no second element, or that the call uses one item of a predefined
datatype.

**Still open** for a short named constant of a derived type, and for `points(1:1)%x` under `mpif.h`. Both are copies on the stack,
and the intermediate code does not give the size of the first. A strided associate name is still refused if the call stays within
its first element in a way that `mpifort` cannot see. An external procedure with one of MPI's names cannot be told from MPI's, and
the standard reserves those names.

**Test.** `harmless_calls_are_compiled` in `languages.fortran.Sections`, and `a_named_constant_of_a_derived_type`, which is
expected to fail.

**Cost.** A module's procedure that has an MPI name and passes its buffer on to MPI is now as unchecked as any other.

**Review.** The reproduction passes. About 40 calls went through the inspection before and after the fix, under `use mpi` and `mpif.h`. No harmless one was newly refused, but
six harmful ones [were newly let through](fortran-one-item-spans-two-elements.md). Three refusals were also checked with `-fno-underscoring` and `-fno-automatic`.
