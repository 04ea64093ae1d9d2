# With `2>&1`, a restarted filter's results counted twice, and the job exited with 0

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** `sluice run --restarts 1 ./filter < in 2>&1 | awk ...` summed to 6,325 instead of 5,050 after a kill.

**Cause.** An attempt at [resumed-job-taken-for-a-repeat](resumed-job-taken-for-a-repeat.md), a2c6b953, only printed a line if that line went into the output itself. But a reader may pick its own lines.

**Fix.** That attempt is undone.

**Test.** `test_a_repeat_among_our_own_lines_is_no_success` in `tests/launch/restarts/test_repeated_input.py`.

**Cost.** The false alarm is back for such logs.

**Since then.** The comparison of attempts and its tests are gone: [the output must be a log](restart-repeats-output-that-differs.md). `2>&1` makes it one, so this command again gives `awk` the lines of both attempts, now as the manual says. That is the price of a rule which passes every batch job's output.
