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

**Fix.** It reads the names that the linker gets, which differ for module procedures and internal ones, and skips strings. The library
[copies what is sent from the stack](fortran-implicit-interface-loses-section.md), and a call on one element of an associate name is let through.

**Still open** for calls that can go wrong, but need not. Each is a clear error with a cure, and [the manual](../../docs/fortran.md#gfortrans-traps) lists them:

- A scalar C pointer, a type with bound procedures, and some sections of strings of deferred length.
- Under `mpif.h`, a name that may have strides, but has none when it runs.
- A pointer to a component that is packed for the program's own procedure.
- A persistent call or `MPI_Ibcast` on a named constant of a derived type.
- A stripped program of MPICH's that was built without underscores.

Editing the source mended the first three, but [miscompiled right programs](../mpifort-checks.md), and was removed. A copy that is freed ends the job whatever the
error handler, because no call is running that could return the error.

An external procedure with one of MPI's names cannot be told from MPI's, and the standard reserves those names.

**Test.** `harmless_calls_are_compiled`, `a_named_constant_of_a_derived_type` and `a_type_with_bound_procedures_is_passed_by_its_first_component` in
`languages.fortran.Sections`. `languages.unseen_faults.OpenBugs.a_name_for_a_dummy_argument_that_is_contiguous_when_it_runs` is expected to fail.

**Cost.** A module's procedure that has an MPI name and passes its buffer on to MPI is now as unchecked as any other.

**Review.** A later tester ran the tests of the other interfaces, and found the faults that are listed with
[the edits](fortran-compiler-hides-the-fault.md). What follows is of the names and the strings. The reproduction passes. About 40 calls went through the inspection before and after the fix, under `use mpi` and `mpif.h`. No harmless one was newly refused, but
six harmful ones [were newly let through](fortran-one-item-spans-two-elements.md). Three refusals were also checked with `-fno-underscoring` and `-fno-automatic`.
