# A long cut at the end of the join puts a machine into the next job

**Found by.** A tester who tried to break the fix of [short-cuts-hold-the-roster-up](short-cuts-hold-the-roster-up.md).

**How it showed.** As in [dropped-roster-mixes-a-series](dropped-roster-mixes-a-series.md), but with a cut of 30 s, and with or without that fix. It takes
[a series of equal commands](series-of-equal-commands-mixes.md), and a `--job-name` for each job avoids it.

**Cause.** A guest gives its call up after 23 s of silence, and calls again. It cannot tell that another launch answers by then.

**Still open.** Nothing has been tried. Machine 0 could name its launch when it seats a guest, and a guest whose call broke without a goodbye could refuse any other. That changes the join's protocol, and
would fail the guests of a machine 0 that has lost power during the join and come back.

**Test.** `test_so_does_one_that_was_cut_off_for_long` in `tests/launch/test_series.py` is expected to fail.
