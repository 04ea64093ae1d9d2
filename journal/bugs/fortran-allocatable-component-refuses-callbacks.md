# A type with an allocatable component made mpifort refuse expressions for dummy procedures

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md), which had caused it.

**How it showed.** A Runge-Kutta step was refused in a program without any request, and json-fortran did not link.

**Cause.** The compiler's finaliser for such a type turns its argument's address into an integer, which counted as keeping it.

**Fix.** The compiler's own procedures keep nothing.

**Test.** `languages.program_units.ProgramUnits.harmless_lookalikes_and_what_gfortran_cannot_print_are_built`.
