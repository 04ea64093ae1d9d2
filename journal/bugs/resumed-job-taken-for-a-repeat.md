# A restarted job that is right exited with 1 if it printed all its earlier lines again

**Found by.** The author of the fix of [restart-drops-a-resumed-result](restart-drops-a-resumed-result.md), whose cost it is.

**How it showed.** A program read its deck from the standard input, printed only a banner, and was lost. Its next attempt printed the banner and the result, and the job exited with 1.

**Cause.** A filter that has begun anew prints the same, with a result in the banner's place.

**What was tried.** No comparison is right without the program's help, such as printing `SLUICE_ATTEMPT`. These three programs read their input, print `9`, are lost, and then print `9` and `16`:

| The program | Output kept, exit code 0 | Repeat dropped, 0 | Exit code 1 |
|---|---|---|---|
| squares 3 and 4, and begins anew | a result too many | right | refused |
| squares 3, 3 and 4, and resumes | right | a result is lost | a false alarm |
| has the banner `9` | right | right | a false alarm |

Each column was built in turn; the first two are [restart-repeats-a-filters-output](restart-repeats-a-filters-output.md) and [restart-drops-a-resumed-result](restart-drops-a-resumed-result.md). Only the last has no wrong answer.
A limit on a banner's length would pass a filter that is lost early. Whether a program has read all its input before it prints says nothing, since the C library reads 4 KiB at once.

A last attempt let the job succeed if its output and errors went to one file, where Sluice's own lines tell of the restart. That [gave a wrong sum](filter-behind-2-to-1-counts-twice.md), and was undone.

**Fix.** Attempts are no longer compared: [the output must be a log](restart-repeats-output-that-differs.md).

**Test.** `test_a_banner_that_comes_again_does_not_fail_the_job` in `tests/launch/restarts/test_repeated_input.py`.
