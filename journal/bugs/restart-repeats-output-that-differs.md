# After a restart, results on the standard output could come twice, with exit code 0

**Found by.** The author of [the fix for exact repeats](restart-repeats-a-filters-output.md), from which it was left over.

**How it showed.** A filter that stamps each result with its process id printed two results for one record. So it was if any other line of the job did not come again, if rank 0 read no standard input, or if a spare of a `--join` took over and the machines'
outputs were put together.

**Cause.** Sluice guessed from the bytes whether a program had resumed or begun anew, and both print the same: "71 a" and then "72 a" are one record with two process ids, or steps 71 and 72.
Three guesses were built: dropping a repeat, failing the job after one, and comparing the first 64 MiB. Each had a wrong answer or [a false alarm](resumed-job-taken-for-a-repeat.md).

**Fix.** The comparison is deleted, and one rule takes its place: with `--restarts` the standard output must be a log. That is a terminal or another device, the same file or pipe as the standard error, or what `--output-is-log` declares so.
Anything else is refused before a rank runs, so the user learns it in the first second and not after a loss in the twentieth hour. A batch job's default output passes, since Slurm joins the two streams.

**Cost.** `sluice run --restarts 1 ./app > log` needs one more word. Whoever [picks results out of a log](filter-behind-2-to-1-counts-twice.md) gets those of every attempt, with Sluice's line about the restart between them.

**Later.** The inference from `2>&1` was wrong too, and [has been dropped](filter-behind-2-to-1-counts-twice.md). That fix also covers inherited files, as in `3> results`.

**Test.** `tests/launch/restarts/test_output_is_log.py`.
