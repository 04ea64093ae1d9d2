# With `2>&1`, a restarted filter's results count twice, and the job exits with 0

**Found by.** An independent tester of the fixes to the launcher.

**How it shows.** `sluice run --restarts 1 ./filter < in 2>&1 | awk ...` sums to 6,325 instead of 5,050 after a kill.

**Cause.** [The output must be a log](restart-repeats-output-that-differs.md), and `2>&1` makes it one. But a reader may pick its own lines out of a log, and pass over the one that tells of the restart.

**Still open.** It was listed as fixed, though its test had gone with the comparison of attempts. The manual warns of it, but a warning is no fix.

| Attempt | Why it failed |
|---|---|
| print a line about the repeat into the output (a2c6b953) | the reader ignores it; that is how this bug was found |
| exit with 1 if an attempt repeats the earlier lines, as 0.2.0 did | it missed results that differ, and [failed right jobs](resumed-job-taken-for-a-repeat.md) for a banner |
| take no pipe for a log, even with `2>&1` | only thought through. It refuses `2>&1 \| tee log`, and `> log 2>&1; awk ... log` still counts twice |

Nothing in the bytes tells a resumed job from one that began anew, and we cannot see what a reader does with them. Only a demand for `--output-is-log` from every job would end it, by making it the user's word.

**Test.** `test_a_reader_that_picks_results_out_of_a_log_gets_each_once` in `tests/launch/restarts/test_output_is_log.py`, which is expected to fail.
