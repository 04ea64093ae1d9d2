# The eviction of machine 0 used up a restart

**Found by.** An independent tester of restarts.

**How it showed.** In a `--join` without spares, machine 0 got SIGTERM and its command was run again. That restart was counted, so a second eviction ended a job with `--restarts 1`.

**Cause.** Only the controller knew that the restart was free, and it had left with machine 0.

**Fix.** Each standing carries that, and a new controller learns it from there.

**Test.** `the_eviction_of_machine_0_uses_up_no_restart` in `tests/launch/restarts/test_comings_and_goings.py`.
