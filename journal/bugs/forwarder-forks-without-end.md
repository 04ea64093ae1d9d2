# A very low `ulimit -n` made the launcher fork without end

**How it showed.** With a hard limit under 16, a chain of `sluice-output` processes grew until the user could have no
more.

**Cause.** A forwarder with no stream counted as full, and forked a successor.

**Fix.** One with no stream is never full. A limit under 17, with which no rank can start, is refused with a line that
names it.

**Test.** `test_too_few_open_files_are_named` in `tests/launch/output/test_output.py`.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. With seven limits from
8 to 32 and `--local-nodes 2`, each job ran, or failed at once with a line.
