# With `2>&1`, a restarted filter's results counted twice, and the job exited with 0

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** `sluice run --restarts 1 ./filter < in 2>&1 | awk ...` summed to 6,325 instead of 5,050 after a kill. So did a reader of Slurm's default output, and `3> results` held the results of all attempts.

**Cause.** [The output must be a log](restart-repeats-output-that-differs.md), and Sluice took `2>&1` for a sign of one. But a reader may pick its own lines out of a log. Other descriptors were not looked at.

**Fix.** The guess is gone. With `--restarts`, the standard output and each inherited descriptor that is open for writing must be a terminal or `/dev/null`, or the user must give `--output-is-log`. Otherwise the job is refused before a rank runs.
The standard error needs no declaration, since Sluice's own lines go there.

| Other ways | Why not |
|---|---|
| print a line about the repeat into the output (a2c6b953) | the reader ignores it; that is how this bug was found |
| exit with 1 if an attempt repeats the earlier lines, as 0.2.0 did | it missed results that differ, and [failed right jobs](resumed-job-taken-for-a-repeat.md) for a banner |
| allow an inherited descriptor until it has been written, which would spare `9> lock` | only thought through. With `--join`, nobody knows what a lost machine wrote; and the user would learn of it hours into the job |

**Cost.** Every batch job with restarts needs one more word, and so does one that inherits a lock file that is open for writing.

**Test.** `tests/launch/restarts/test_output_is_log.py`: 17 redirections on one host, with local nodes, with `--join` and over ssh; Slurm's default output; and the filters of the tests that 0.2.0 had.
