# A copy reached MPI_Irecv unseen, by BIND(C), a pointer to MPI, an integer or between comparisons

**Found by.** An independent tester of the Fortran layer.

**How it showed.** Each program built, never got its message, and exited with 0.

**Cause.** Each form missed a pattern, and [what missed counted as harmless](../fortran-fail-closed.md). `ierr < 3, d, ierr > 2` passed for one bracket.

**Fix.** Copies are followed through all temporaries. An MPI procedure that is named without a call, or C's under `BIND(C)`, gives evidence from the table of calls.
An address that becomes an integer or a result counts as kept. Arguments that cannot be divided are refused.

**Test.** `languages.program_units.ProgramUnits.an_address_is_followed_on_every_route` and `a_copy_is_followed_into_every_kind_of_unit`.
