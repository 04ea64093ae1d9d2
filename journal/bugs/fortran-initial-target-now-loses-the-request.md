# A request through a pointer with an initial target is lost after any IF

**Found by.** An independent tester of [the fix that caused it](fortran-repointed-asynchronous-pointer-is-refused.md).

**How it showed.** A scalar pointer was declared with a target. After an unrelated `if`, it was pointed at the argument and given to `MPI_Irecv`. The call on `points%x`, which had been refused, lost its data with exit code 0.

**Cause.** Any jump between the declaration and the assignment was taken to be one that could skip the assignment.

**Fix.** The assignment always counts. The initial target comes back only where the assignment can have been skipped: after the branch or loop around it, and at the label of an earlier jump.

**Test.** More cases in the two tests of that fix. The two with an `if` before the assignment fail without this one. The others are only guards:
those with `goto`, a loop and `select case` fail if the initial target never comes back, and the one with an `if` after the assignment has not been seen to fail.

**Cost.** None.
