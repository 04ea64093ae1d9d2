# A zero in the sixth column made an edited Fortran call end a loop

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** In fixed form, a call on a section of a pointer had the label 10 and a zero in its sixth column, inside a loop that ended at the label 100. The statements
between the two labels ran once, after the loop, and there was no error. Where such a call did end a loop, it got no edit. `1c29f27` compiles the first program rightly.

**Cause.** The standard lets the first line of a statement have a zero there in place of a blank. `redeclare.awk` drops blanks, and so read the zero as the label's last digit.
It then gave the loop an `END DO` after the wrong statement.

**Fix.** The script reads that zero as a blank.

**Test.** `languages.fortran.EditedSources.a_zero_in_the_sixth_column_is_no_part_of_a_label`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** Another engineer read the change, and ran seven variants of the test's program: the zero on a call without a label, on the `DO` and on the loop's end, other spellings of the label, and a tab.
They were right, and so was a program in free form whose label ends in the sixth column.
