# A first SIGTERM during the writing of the report dropped output

**Found by.** A tester who tried to break the fix of [relayed-sigterm-fails-finished-job](relayed-sigterm-fails-finished-job.md).

**How it showed.** In an allocation, the report's disk took 0.3 s to sync, and the ranks printed through a filter that took 2 s. One SIGTERM made the ranks save and finish. In 3 of 6 jobs machine 0's filter was killed, and the
exit code was 1. Without Slurm, a SIGTERM at that moment left a slow reader one second.

**Cause.** Any signal during that write hurried all that came after it. Machine 0's own copy of a SIGTERM that it has heard of from another machine often arrives just then.

**Fix.** If the write ends in time and the signal was a first SIGTERM, that signal is made pending again. The waits for filters and for the reader then answer it with the grace.

**Test.** `test_a_first_sigterm_during_a_slow_report_leaves_filters_and_readers_the_grace` in `tests/launch/output/test_filters.py`.

**Cost.** With a stalled filter or reader, such a run ends up to `--grace` later.

**Review.** A stalled reader met one SIGTERM during the report and after it, with exit codes 0 and 3, with a helper or a filter left over, and with `--local-nodes`. A second signal always ended the run.
The first [could be used up, or could cut off the last line](late-sigterm-is-used-up-or-hasty.md), and with `--local-nodes` it [could set the reader no limit](local-nodes-outwait-a-late-sigterm.md).
