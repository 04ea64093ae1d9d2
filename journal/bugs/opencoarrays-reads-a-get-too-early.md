# OpenCoarrays reads a get's buffer too early

**Found by.** The developers, who had written it down as a limit.

**How it showed.** OpenCoarrays 2.10 gives wrong values across machines for `a[1] = b[3]` with a conversion of types.

**Why it is no bug.** It [reads the buffer before it has completed the get](../windows.md), when the standard leaves that undefined. No call has yet
said that the data is there, and MPICH gives the same wrong values. Only making every `MPI_Get` wait for its data would hide that library's mistake.

**Test.** None of its own, since nothing was changed.

**Review.** An independent tester agrees, narrowly, and without having run it. The user's Fortran is legal, but the program as linked uses MPI illegally,
and no document promises that OpenCoarrays works. That differs from gfortran's traps, where the calls of MPI are legal as written. If the manual comes
to list OpenCoarrays as supported, this is an open bug.
