# mpifort refused calls that would have worked

**Found by.** Testers who tried to break the fixes of
[fortran-implicit-interface-loses-section](fortran-implicit-interface-loses-section.md) and
[fortran-associate-name-loses-its-stride](fortran-associate-name-loses-its-stride.md).

**How it showed.** These did not compile:

- a call of the program's own procedure with a name such as `mpi_ibcast`, on an expression;
- `MPI_Iallgather('a,b,c', n + 1, ...)` and `MPI_Isend(c_null_ptr, 0, ...)` under `mpif.h`;
- a call on an associate name for `rows(1, j:j)` or for an empty row, or on the first element of any row;
- a nonblocking send of a named constant of a derived type, or of `[i, j]` or `points(1:1)%x` under `mpif.h`;
- under `use mpi`, a nonblocking call on a C pointer, or on a type with bound procedures.

**Cause.** `mpifort` knew procedures by their names in the source. It split arguments at the commas inside a string, and so took
a count for a buffer. It did not know that a C pointer is short enough to be copied. And it looked at no count, and at no extent
but a constant 1.

**Fix.** It reads the names that the linker gets, which differ for module procedures and internal ones, and skips strings. The other calls are now made
right, so that nothing need be known of their counts. The library [copies what is sent from the stack](fortran-implicit-interface-loses-section.md),
and the calls on associate names, C pointers and bound types [get another interface](../../docs/fortran.md#gfortrans-traps). A call
that does not compile gets none, as in MPICH's module, if a trial call with integers shows that it is not `mpi_f08`'s.

**Still open** for calls that can go wrong, but need not:

- A persistent call or `MPI_Ibcast` on a named constant of a derived type. The buffer is a copy on the stack, which later calls may overwrite.
- A section of strings of deferred length whose first index is a constant above 1 or has parentheses, but is in fact the array's first.
- A call that cannot get another interface, such as one on an associate name that ends a labelled loop.

No fix has been tried for these. Each is a clear error when the source is compiled, and a variable in place of the constant cures the first two.

An external procedure with one of MPI's names cannot be told from MPI's, and the standard reserves those names.

**Test.** `harmless_calls_are_compiled`, `a_named_constant_of_a_derived_type` and `a_type_with_bound_procedures` in
`languages.fortran.Sections`. `a_named_constant_in_a_persistent_send` is expected to fail.

**Cost.** A module's procedure that has an MPI name and passes its buffer on to MPI is now as unchecked as any other.

**Review.** A later tester ran the tests of the other interfaces, and found the faults that are listed with
[the edits](fortran-compiler-hides-the-fault.md). What follows is of the names and the strings. The reproduction passes. About 40 calls went through the inspection before and after the fix, under `use mpi` and `mpif.h`. No harmless one was newly refused, but
six harmful ones [were newly let through](fortran-one-item-spans-two-elements.md). Three refusals were also checked with `-fno-underscoring` and `-fno-automatic`.
