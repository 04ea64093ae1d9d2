# A SIGTERM after the ranks' end could be used up, or leave no time for the last line

**Found by.** A tester who tried to break the fix of [sigterm-during-the-report-drops-output](sigterm-during-the-report-drops-output.md).

**How it showed.** A rank had left a helper or a filter behind, and the reader was stalled. After one SIGTERM, `sluice run` waited for that reader until a second. With `--local-nodes`, a SIGTERM during a report that then failed gave
exit code 1 and no line, in 15 of 20 runs. With `--grace 0`, a prompt reader lost that line in 1 of 20.

**Cause.** The wait for filters took the signal, and the wait for the reader never heard of it. Where that wait did get the signal, it could answer with no time at all: a local agent was not told the grace, and the grace may be 0.

**Fix.** The wait for filters makes the signal pending again, unless the job was terminating already. A local agent has the grace too, and a first SIGTERM leaves any reader at least a second.

**Test.** `test_a_sigterm_that_meets_a_leftover_still_ends_the_wait_for_a_stalled_reader` and the two after it in `tests/launch/output/test_filters.py`.

**Cost.** Filters and then the reader each have the grace, so a run can end twice that after the signal. A reader that is slower still loses output and is told so, where it used to be waited for.

**Review.** The fix was read. Then 300 jobs got SIGTERM at a random time, once, twice in 20 ms or as a group. They had filters or leftovers, graces of 0 to 3 s and readers that stalled for up to 2.5 s, with and without `--local-nodes`.
None hung, each of the 164 that exited with 0 had all its output, none failed in silence, and no report disagreed with the exit code. A reader that stalls for good was left to the tests.
