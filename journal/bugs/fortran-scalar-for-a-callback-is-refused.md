# mpifort refused a scalar expression for a dummy procedure, because of an unrelated procedure

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md), which had caused it.

**How it showed.** `f(i * h)` was refused beside a linked list's `push`, and json-fortran did not compile.

**Cause.** The expression met every procedure with as many arguments that keeps that one, even if it could not take such a scalar.

**Fix.** It meets only scalar dummy arguments of its type that are neither pointers nor allocatable. So does a scalar dummy argument that is handed on.
A scalar of a type with pointers or allocatable components is no suspect, as before, since its defined assignment would look like keeping it.

**Test.** `languages.program_units.ProgramUnits.harmless_lookalikes_and_what_gfortran_cannot_print_are_built` and `a_scalar_expression_is_refused_behind_a_pointer`.
