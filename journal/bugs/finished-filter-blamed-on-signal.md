# A filter that left by itself is blamed on a signal

**Found by.** A tester who tried to break the fix of
[scheduler-signal-loses-checkpoint](scheduler-signal-loses-checkpoint.md).

**How it showed.** `./prog | head -n 1`, whose program prints one line, got SIGUSR1 long after `head` had ended. The job
exited with 138 and said that the signal had killed a filter. At `1c29f27` it exited with 0.

**Cause.** The library sees only that its output has no reader, and that the job has had a signal. It does not know which
came first.

**Still open.** It would have to watch its streams all the time. Dropping the look at the end would instead [hide lost
output](killed-filter-exits-0.md), which is worse.

**Test.** `test_a_filter_that_has_left_by_itself_is_not_blamed_on_a_later_signal` in `tests/launch/test_wrapped_signals.py`
is expected to fail.
