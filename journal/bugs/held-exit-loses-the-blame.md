# With `--library system`, a rank that had exited could lose the blame to a victim

**Found by.** The suite, once, on a busy host.

**How it showed.** Rank 2 of a `--join` exited early, and MPICH in rank 0 aborted for the lost peer. The job-fatal line named rank 0.

**Cause.** Such an abort waited 2 s for a better cause. But the exit of a machine's last rank is [held back for just as long](shutdown-ranks-first-not-restarted.md), in case its host is shutting down.

**Fix.** The abort waits 4 s beyond that.

**Test.** `test_a_rank_that_has_exited_is_blamed_before_one_that_got_an_error_from_it` in `tests/launch/options/test_system_library.py`.

**Cost.** In that mode, a fatal MPI error with no other cause ends the job after 6 s instead of 2.
