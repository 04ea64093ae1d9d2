# SIGTERM failed a job whose scripts had all exited with 0

**Found by.** A reviewer of a test that skipped itself when it was late.

**How it showed.** Over ssh, ranks without MPI exited with 0. SIGTERM to the front 1.96 s later gave exit code 143. At 1.93 s and at 1.98 s it gave 0.

**Cause.** Before `MPI_Init`, SIGTERM fails a job. A machine made an exception only while it [held back its last rank's end](shutdown-that-reaches-ranks-first-exits-0.md), and not while it then waited for the others to do so.

**Fix.** The exception lasts from the last rank's end on.

**Test.** `test_sigterm_after_one_host_has_ceased_to_wait_for_it_fails_nothing` in `tests/launch/signals/test_late_shutdown_gaps.py`.

**Cost.** None.
