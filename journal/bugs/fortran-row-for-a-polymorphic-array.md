# A row for a polymorphic array that must be contiguous gave MPI other elements

**Found by.** An independent tester of [the rule to fail closed](../fortran-fail-closed.md).

**How it showed.** `call exchange(cells(2,:))` for `class(cell) :: d(8)`, `d(*)` or a `contiguous` one sent other elements, with exit code 0.

**Cause.** gfortran does not pack a section for such an argument.

**Fix.** `strides.awk` refuses a section that surely has gaps, if the procedure hands on an address within that argument.
Strides that show only when the program runs stay unseen, [as with associate names](fortran-associate-name-for-a-procedure-loses-its-stride.md).

**Test.** `languages.program_units.ProgramUnits.a_row_for_a_polymorphic_array_that_must_be_contiguous`.
