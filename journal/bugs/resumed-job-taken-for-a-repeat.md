# A restarted job that is right exits with 1 if it prints all its earlier lines again

**Found by.** The author of the fix of [restart-drops-a-resumed-result](restart-drops-a-resumed-result.md), whose cost it is.

**How it showed.** A program read its deck from the standard input, printed only a banner, and was lost. Its next attempt printed the banner and the result, and the job exited with 1.

**Cause.** A filter that has begun anew prints the same, with a result in the banner's place.

**Fix.** A repeat fails the job only if the output's reader has no other way to learn of it. If the standard output and error are one file, as under `sbatch` or with `2>&1`,
Sluice's own lines are in it, and it cannot pass for the results of a single run. Such a job gets the line, and exits with 0.

**Still open** if the output goes elsewhere than the standard error. No fix is possible there. These three programs read their input, print `9`, are lost, and then print `9` and `16`:

| The program | Output kept, exit code 0 | Repeat dropped, 0 | Exit code 1 |
|---|---|---|---|
| squares 3 and 4, and begins anew | a result too many | right | refused |
| squares 3, 3 and 4, and resumes | right | a result is lost | a false alarm |
| has the banner `9` | right | right | a false alarm |

Each column was built in turn; the first two are [restart-repeats-a-filters-output](restart-repeats-a-filters-output.md) and [restart-drops-a-resumed-result](restart-drops-a-resumed-result.md). Only the last has no wrong answer.
A limit on a banner's length would pass a filter that is lost early. Whether a program has read all its input before it prints says nothing, since the C library reads 4 KiB at once.

**Test.** In `tests/launch/restarts/test_repeated_input.py`, `test_a_log_that_has_our_lines_in_it_may_repeat_its_banner` passes, and `test_a_banner_that_comes_again_does_not_fail_the_job` is expected to fail.

**Cost.** Whoever picks results out of such a log must heed its lines about restarts.
