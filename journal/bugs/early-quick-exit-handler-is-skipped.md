# Under another launcher, `quick_exit(0)` could skip the handler that would finalize

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** A library that does not itself use MPI added a handler with `at_quick_exit` in its constructor, and the program had that handler call `MPI_Finalize`. Linked with `-lmpich -lutility`, the job failed with code 1 under MPICH's `mpiexec`.
With the libraries in the other order it succeeded, and at `1c29f27` it did in this order.

**Cause.** The handler that corrects the code is added by our constructor, and exited at once if the rank had not finalized. A handler that was added earlier would have run later, and so never did.

**Fix.** Our handler calls `quick_exit` again with the true code, and the C library goes on with the handlers that are left. If one of those finalizes, `MPI_Finalize` adds one more, which puts the 0 back in the same way (`rank/hosted/exit_code.cpp`).
The order no longer matters, so the correction also holds in a program that loads MPI late. This relies on two habits of the GNU C library: a handler may call `quick_exit`, and it is told the code.

**Test.** `test_a_handler_that_is_older_than_the_library_may_finalize` in `tests/launch/under_mpiexec/test_hydra_ending.py`.

**Cost.** None.

**What failed on the way.** Nothing. The C library offers no way to add a handler that runs last, or to ask whether any is left.

**Review.** The reproduction passes. A program added 120 handlers before it loaded MPI, before `MPI_Init` and after it, and an old one finalized. Each ran once, and the codes 0, 256, 1 and 5 were right. The job failed if
that handler did not finalize, or if a rank had been lost. But a code that the handler then gave to `quick_exit` [became 0](quick-exit-correction-takes-a-code-back.md).
