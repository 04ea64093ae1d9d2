# A sweep for a lease that had run out could kill the next attempt

**Found by.** The developers, when `another_shot_does_not_take_a_frozen_jobs_place` failed once on a slowed host.

**How it showed.** A job was suspended for longer than its lease, and restarted when it woke. A rank of the new attempt died of SIGKILL at once, which used up the last restart.

**Cause.** The sweeper woke too, and began to kill all ranks for the old lease. That takes a search of `/proc`, and the next attempt had started before its end.

**Fix.** Between finding a process and killing it, the sweeper checks that the deadline has still passed. An attempt gets its deadline before it has any rank.

**Test.** `a_slow_sweep_for_a_lease_that_has_run_out_spares_the_next_attempt` in `tests/launch/restarts/test_long_terms.py` holds the sweepers until the restart. Without the fix both new ranks die.
