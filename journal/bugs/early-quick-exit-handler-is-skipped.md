# Under another launcher, `quick_exit(0)` can skip the handler that would finalize

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** A library that does not itself use MPI added a handler with `at_quick_exit` in its constructor, and the program had that handler call `MPI_Finalize`. Linked with `-lmpich -lutility`, the job failed with code 1 under MPICH's `mpiexec`.
With the libraries in the other order it succeeded, and at `1c29f27` it did in this order.

**Cause.** The handler that corrects the code is added by our constructor, and exits at once if the rank has not finalized. A handler that was added earlier would run later, and so never does.

**Still open.** The C library offers no way to add a handler that runs last, or to ask whether any is left. The correction was kept because the bug that it cures, a failed job that exits with 0, is silent, and this one is not.

**Test.** `test_a_handler_that_is_older_than_the_library_may_finalize` in `tests/launch/test_hydra_ending.py` is expected to fail.

**Cost.** None.

**What failed on the way.** Nothing was built.
