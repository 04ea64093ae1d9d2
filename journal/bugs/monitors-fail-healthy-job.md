# Monitors that a wrapper left behind failed a healthy job

**Found by.** A tester who tried to break the fix of [fifo-filter-killed-at-success](fifo-filter-killed-at-success.md).

**How it showed.** Each of 32 wrappers on four cores started a loop that read `/proc/meminfo` ten times a second, with its
output in `/dev/null`. The job ended 19 s later than at `1c29f27`, and with 1. With `ps` once a second in 64 wrappers it took
32 s longer. Even a `sleep` gave 1 if `sluice run` had been started with a named pipe on descriptor 3.

**Cause.** The wait ended only when all leftovers were asleep at once, three times in a row. And every process that had a
named pipe open for reading was a filter.

**Fix.** Each child of the launcher is judged alone, with all below it. After three quiet looks it is a helper for good. A
named pipe that was inherited from the launcher does not count.

**Still open** for a daemon that has a named pipe open for reading alone, to take commands from it. It looks like a filter, so the run waits 10 s for it and exits with 1.

**Test.** `test_monitors_that_are_never_all_asleep_do_not_fail_the_job` and
`test_a_named_pipe_that_is_inherited_from_us_makes_no_filter` in `tests/launch/output/test_filters.py`.
`test_a_daemon_that_reads_a_named_pipe_is_no_filter` in `tests/launch/signals/test_misjudged.py` is expected to fail.

**Cost.** Work in the background that sleeps is now taken for a helper even while another rank's filter keeps the launcher
waiting.

**Review.** The reproduction and the tests pass. Eight wrappers that ran `ps` once a second gave 0. Beside a monitor, the launcher still waited for
a filter that slept for 2 s on a named pipe, and for work that computed for 3 s. Nothing was found.

A second reviewer left monitors behind in a Slurm allocation, which gave 0. A slow filter was still waited for there.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
