# A filter can fail while the job exits with 0

**Found by.** A tester who tried to break the fix of [killed-filter-exits-0](killed-filter-exits-0.md).

**How it showed.** `exec ./prog > >(gzip > /dev/full)` exited with 0, and so did a job whose filter was sent SIGKILL while
the launcher waited for it. So did `exec ./prog 7> >(gzip > out.gz)`, with an empty file, after SIGTERM to every process. The
first and the last were also tried at `1c29f27`, with the same result.

**Cause.** The launcher heeds a filter's end only if the job has had a signal too. While the ranks run, it knows only the
filters of their standard output and error.

**Still open.** No fix was tried. A filter's exit code alone would fail healthy jobs: `grep` exits with 1 when nothing
matches, and wrappers stop their monitors with signals. The filters of other descriptors could be noted at the job's start
too.

**Test.** `test_a_filter_that_is_killed_alone_is_no_success` and
`test_a_signal_that_kills_the_filter_of_another_descriptor_is_no_success` in `tests/launch/test_filters.py` are expected to
fail.
