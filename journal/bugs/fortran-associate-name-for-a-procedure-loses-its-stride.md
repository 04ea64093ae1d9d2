# gfortran ignores the strides of an associate name that goes to a procedure of the program

**Found by.** The author of [the rule to fail closed](../fortran-fail-closed.md), with variants of its sweep, and an independent tester of that rule.

**How it showed.** `associate (name => field(2, :))` and `call post(name)` received into other elements, with exit code 0, if the dummy argument had an explicit shape or was `contiguous`. So did a name for `w%z%re`. Both are wrong without MPI too.

**Cause.** gfortran takes such a name for contiguous. `mpifort` judged it only in MPI's own calls.

**Fix, in part.** `strides.awk` refuses a name that surely has gaps: its first stride is a constant other than 1, or that of a later dimension. A name for `w%z%re` is refused before gfortran 14.

**Open.** Any other name with gaps, such as one for a dummy argument of assumed shape or for `a(1:2, :)`, still passes. Refusing all that may have gaps would refuse `associate (plane => a(:, :, k))` for any procedure, in programs that are right.
A fact for arguments that reach MPI as buffers would narrow that. Neither was tried.

**Test.** `languages.program_units.ProgramUnits.an_associate_name_with_gaps_is_refused_for_a_procedure`, and for the rest `languages.unseen_faults.OpenBugs.a_name_for_a_procedure_whose_strides_show_only_when_it_runs`.
