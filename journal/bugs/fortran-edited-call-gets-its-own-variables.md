# A call that mpifort edited wrote its result into a variable of its own

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** With `-fno-automatic`, `MPI_Allreduce(p(i:i), total, ...)` left `total` at 0 without an error, and a wait got a request
that was never set. Both variables were typed implicitly, and first appeared in a call on a section of an ordinary pointer.

**Cause.** gfortran makes such a variable local to the `BLOCK` in which it first appears. It mostly finds the outer one in the end, but not if all variables are saved.

**Fix.** A statement that never runs names the call's variables before the `BLOCK`. Both lie in an `IF` construct, which has no scope of its own. That also
keeps the `BLOCK` from being taken for the whole region of an OpenMP directive, which had cost such calls their edits.

**Test.** `a_variable_that_first_appears_in_an_edited_call` and `statements_of_every_shape` in `languages.fortran.EditedSources`.

**Cost.** None when the program runs.

**What failed on the way.** Nothing.

**Review.** A tester ran implicit variables, implied loops and statement functions in edited calls, under `-fno-automatic`, `-finit-local-zero` and `-fopenmp` with `default(none)`. All were right.
