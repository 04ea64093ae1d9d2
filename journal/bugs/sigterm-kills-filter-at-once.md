# SIGTERM gave a filter no grace

**Found by.** A tester who tried to break the fix of [output-filter-killed-at-success](output-filter-killed-at-success.md).

**How it showed.** SIGTERM to a `sluice run` that was waiting for a filter killed that filter at once. Its output was lost,
with a line and exit code 1.

**Cause.** The wait took every signal for Ctrl-C.

**Fix.** A first SIGTERM only limits the wait to the grace.

**Test.** `test_sigterm_leaves_a_filter_the_grace` in `tests/launch/output/test_filters.py`.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. When the signal went
to the filter too, [the job exited with 0](killed-filter-exits-0.md).
