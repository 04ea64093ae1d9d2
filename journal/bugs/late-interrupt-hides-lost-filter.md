# An interrupt as the job ended lost a filter's output, with exit code 0

**Found by.** A tester who tried to break the fix of [killed-filter-exits-0](killed-filter-exits-0.md).

**How it showed.** In `exec ./prog > >(filter)`, the output was lost without a word in two ways. SIGTERM came while the
report was being written to a slow disk. Or Ctrl-C or a hangup came to every process during the wait for the filter, and the
filter had died before the launcher ran again.

**Cause.** After an interrupt during the report the launcher skipped the wait, as if the job had failed, and killed what was
left. And only SIGTERM, SIGUSR1 and SIGUSR2 counted as a filter's killers.

**Fix.** A job that has not failed always looks at its filters. If it has been interrupted, one that SIGINT, SIGHUP or
SIGTERM has killed makes the exit code 128 plus that signal.

**Test.** `test_a_signal_during_a_slow_report_kills_no_filter_in_silence` and
`test_a_hangup_or_ctrl_c_that_the_filter_dies_of_first_is_no_success` in `tests/launch/output/test_filters.py`.

**Cost.** An interrupt during the report takes up to half a second longer. That is all that filters get then, also after
SIGTERM; one that needs more is killed, and the exit code is 1.

**What failed on the way.** The first test failed once on a loaded host: a filter that died during the report went unnoticed
unless it had been noted at the job's start. The launcher now notes its leftovers before the report too, and the test has a
filter that is never known from the start.

**Review.** The tests pass, also under ASan. In 100 jobs on one machine or two local ones, SIGINT, SIGHUP, SIGTERM, SIGUSR1 or no signal went to the launcher or to every
process. It came during a slow report, during the wait for the filter, or while the launcher was stopped and its ranks had exited. None hung, and the report
agreed with the exit code. No loss during the report or the wait went untold. But a signal that comes earlier still
[kills some filters in silence](unknown-filter-killed-in-silence.md).
