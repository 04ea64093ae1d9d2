# A reader that had gone killed `sluice run` during a slow join

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** Standard error was a pipe without a reader. The notice after 15 s of the join killed `sluice run` with SIGPIPE, and the
job never ran.

**Cause.** SIGPIPE was blocked only when the join was over.

**Fix.** It is blocked from the start, with SIGXFSZ. The ranks get both unblocked, as before.

**Test.** `test_a_slow_join_outlives_its_reader` in `tests/launch/output/test_own_lines.py`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. The ranks had no signal blocked or ignored, on either library, with `--local-nodes`, and in
allocations of one and three nodes. `yes | head -1` in a rank still ended with SIGPIPE.
