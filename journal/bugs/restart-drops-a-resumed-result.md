# A resumed program's new result is dropped if it equals what was printed before the loss

**Found by.** An independent tester of the fixes to input, output, files and hosts.

**How it showed.** A program that resumes squares 3, 3 and 4, and is killed after the first. It prints 9, 9 and 16. The output has 9 and 16, the exit code is 0, and no line tells of it.

**Cause.** `RepeatedOutput` takes equal bytes for a repeat. `is_periodic` cannot help with a single line or a single round of lines. Caused by cc1c17c7; bed7af62 is right.

**Fix.** A filter of 3 and 4 that starts again prints the very same bytes, so no rule on the bytes gives both the right output. Sluice therefore drops nothing, and claims no success where it cannot tell: a job exits with 1 if it
has read its input, and its last attempt has printed again every line of the earlier ones. The line gives the cure for both kinds of program. `RepeatedOutput` now only counts a sample of up to 8,191 different lines, in memory that all forwarders share.

Two other rules were turned down. Making no restart once a job has read input and printed took the restarts from `./migrate < deck > log`. Judging rank by rank would fail every job whose other ranks only print a greeting.

**Test.** `test_a_new_result_that_equals_the_first_is_printed` in `tests/launch/restarts/test_shared_files.py`.

**Cost.** [Such a job exits with 1](resumed-job-taken-for-a-repeat.md) although its output is right. A restarted filter exits with 1 too, where it had its repeat dropped.

**Since then.** The comparison of attempts and its tests are gone: [the output must be a log](restart-repeats-output-that-differs.md).
