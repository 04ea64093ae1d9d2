# A collective file call that the Fortran layer refused was not refused on the other ranks

**Found by.** A tester who tried to break the fix of [fortran-refused-collective-is-not-counted](fortran-refused-collective-is-not-counted.md).

**How it showed.** One rank's section was too short for its `MPI_File_write_all`. The others took its next collective write for that one, and were told of
no error. The refusal also went to the world's handler, which ends the job, and not to the file's.

**Cause.** The layer returned without calling the C function, in which the ranks agree on errors.

**Fix.** Its checks run in `check_before_access`, which takes part in that agreement if they fail.

**Test.** `languages.fortran.Sections.a_refused_collective_write_fails_on_all_ranks`.

**Cost.** One more look-up of the file for a section with strides.

**Review.** The reproduction and the test pass. The `_end` calls, which must not take part in an agreement, cannot be refused, since only their buffer's address
is taken. A rank [without memory](file-call-without-memory-splits-ranks.md) still left the agreement out, in C too.
