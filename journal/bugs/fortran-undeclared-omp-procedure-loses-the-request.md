# A procedure called omp_* was still trusted if its caller did not declare it

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md).

**How it showed.** `call omp_post(points%y)` lost its message with exit code 0, unless the caller had an interface or `external`. Every program of the sweep had an interface.

**Cause.** The parse tree's symbols counted as the program's own by a list of attributes, and such a name has none of them.

**Fix.** Every procedure is the program's own, unless it is intrinsic or comes from `omp_lib`.

**Test.** `languages.program_units.ProgramUnits.no_name_is_trusted_if_its_caller_does_not_declare_it`.
