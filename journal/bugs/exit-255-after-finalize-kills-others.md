# `return -1` after `MPI_Finalize` was taken for a crash

**How it showed.** When one rank returned a code above 128, a rank that was still saving results was killed after the
grace. With `--library system` any code but 0 did that.

**Cause.** The roster inferred a signal from the exit code.

**Fix.** The agent tells the roster whether a signal killed the rank. The PMI service follows the same rule.

**Test.** `test_no_code_returned_after_finalize_ends_a_rank_that_is_still_saving` in `tests/launch/failures/test_ending.py`.

**Cost.** Before Linux 6.15, a program that crashes after `MPI_Finalize` below a wrapper
[no longer ends the other ranks](wrapped-crash-after-finalize-unnamed.md); the job still exits with the wrapper's code. With `--library system`, the machines' last message now carries the exit code.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. With the codes 129,
139 and 255 below a wrapper, on three machines and with no grace, the others finished and the report had the code.
