# A signal killed a filter late in a job, and the job exited with 0

**Found by.** A tester who tried to break the fix of
[scheduler-signal-loses-checkpoint](scheduler-signal-loses-checkpoint.md).

**How it showed.** In `exec ./prog > >(gzip > out.gz)`, SIGTERM to every process left an empty file and exit code 0: after
`MPI_Finalize`, while `sluice run` waited for the filter, and at any time with `--library system`. The last had given 143
before [its signals were fixed](system-library-misses-signals.md). A program that printed after `MPI_Finalize` died of
SIGPIPE before it had saved its results.

**Cause.** Only our library noticed a dead filter, and only while it had the shared memory mapped.

**Fix.** The library keeps its two flags mapped until the process exits, and looks at its streams once more then. It leaves a
forked child alone. The launcher notes which processes read a program's output when the job starts, and which it waits for at
the end. If it has had a signal, and collects one of those that such a signal has killed, the exit code is 128 plus the
signal.

**Test.** `test_so_it_does_after_finalize` and the three after it in `tests/launch/signals/test_wrapped_signals.py`, and
`test_a_signal_that_kills_the_filter_we_wait_for_is_no_success` in `tests/launch/output/test_filters.py`.

**Cost.** A program with a filter keeps two pages of shared memory after `MPI_Finalize`. The launcher reads a few more files
of `/proc` for each rank, once.
A filter that has left by itself is now [blamed on a signal](finished-filter-blamed-on-signal.md) after `MPI_Finalize` too.

**What failed on the way.** A last poll of the signals swallowed a Ctrl-C that came as the job ended, so that
`test_one_signal_ends_a_launcher_whose_report_is_blocked` hung once. Signals are now left pending.
Counting every orphan that a signal has killed would have failed jobs that have a monitor. With
`--library system`, a wrapper that outlives the signal and collects the filter itself must still pass the filter's exit code
on.

**Review.** The reproduction and the tests pass. SIGTERM and SIGUSR1 went to every process of jobs on the system's MPICH, with two filters in a row,
a named pipe, or a filter of standard error on two nodes. None exited with 0, though those that printed again [died of
SIGPIPE](dead-filter-kills-program-elsewhere.md). A filter that ignored the signal gave 0. But the fix [failed healthy jobs whose wrapper stopped a
monitor](stopped-monitor-blamed-on-signal.md).

A second reviewer sent SIGTERM, SIGINT and SIGHUP to every process during the wait, on one machine and on two local ones. In
a Slurm allocation `scancel` sent those and SIGUSR1 during the wait, and SIGUSR1 after `MPI_Finalize`; no loss went untold.
But the fix missed [two late interrupts](late-interrupt-hides-lost-filter.md) and [filters that fail in other
ways](filter-fails-unnoticed.md). The swallowed Ctrl-C now has a test that forces it,
`test_a_ctrl_c_as_the_job_ends_still_ends_the_wait_for_a_blocked_report`.
