# mpifort took TRANSFER of an array's values for that of its address

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md), which had caused it.

**How it showed.** A function that packs an argument of assumed shape into bytes could not be given an expression.

**Cause.** The result of gfortran's packing passed for a pointer to the descriptor.

**Fix.** It stands for the data alone.

**Test.** `languages.program_units.ProgramUnits.harmless_lookalikes_and_what_gfortran_cannot_print_are_built`.
