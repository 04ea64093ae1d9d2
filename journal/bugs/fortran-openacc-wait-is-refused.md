# mpifort refused sources whose parse tree gfortran cannot print

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md), which had caused it.

**How it showed.** `!$acc wait`, `!$omp cancel` and a label on `end if` gave "could not be checked". `ishftc` for a `VALUE` argument gave "cannot make out".

**Cause.** gfortran crashes when it prints those, and a broken tree was no longer used. A rotation is listed as `r<<`, which passed for a bracket.

**Fix.** After such a crash the tree is made from a copy without directives and such labels. The listing and the object still come from the source itself.

**Test.** `languages.program_units.ProgramUnits.harmless_lookalikes_and_what_gfortran_cannot_print_are_built` and `a_source_whose_tree_needs_a_copy_is_still_checked`.
