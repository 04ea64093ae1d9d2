# Under another launcher, a handler's own `quick_exit` with an error gave 0

**Found by.** A tester who tried to break the fix of [early-quick-exit-handler-is-skipped](early-quick-exit-handler-is-skipped.md).

**How it showed.** After `quick_exit(0)`, a handler that was older than ours finalized and then called `quick_exit(3)`. The job exited with 0, and at `1c29f27` with 3. The C standard leaves a second call undefined, but the GNU C library allows it.

**Cause.** The handler that takes our correction back put a 0 in place of any code.

**Fix.** Our code carries a mark above its low byte, and only a code with that mark is taken back (`rank/hosted/exit_code.cpp`).

**Test.** `test_and_may_then_give_an_error_code_of_its_own` in `tests/launch/under_mpiexec/test_hydra_ending.py`.

**Cost.** A tracer sees the mark in the argument of the last system call. The kernel drops it.

**What failed on the way.** Nothing. Without the mark, a handler's own 1 could not be told from ours.

**Review.** The test passes, also under ASan. Under `mpiexec`, an old handler left in 17 ways: by `quick_exit`, `exit`, `_exit` or a return, with codes from -1 to 256, and with or without `MPI_Finalize`.
Each job that had finalized gave the same code as with MPICH. A handler that calls `quick_exit(0)` without finalizing still [gives 0](all-ranks-vanish-with-0.md) if all ranks do so, as with MPICH.
