# A rank that overflows its stack prints none

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A rank that overflows its stack, as by a large automatic array, dies of SIGSEGV and prints nothing of where it was (3 of 3 runs).
The job's error and exit code are right. The control writes through a null pointer in the same function.

**Promise.** The manual (a rank that dies of SIGSEGV prints its stack).

**Cause.** explain_crashes (src/mpi/environment/crashes.cpp) asks for SA_ONSTACK, but nobody calls sigaltstack(). So the kernel has nowhere
to run the handler; see sigaltstack(2), NOTES.

**A fix to try.** Give the thread of MPI_Init a stack for signals, unless it has one.

**Test.** Expected to fail: `tests/reproductions/stack-overflow-prints-no-stack`, in `make test-open-bugs`.
