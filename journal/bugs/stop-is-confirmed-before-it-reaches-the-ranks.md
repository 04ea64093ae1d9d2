# Under `--join`, a stop could be confirmed and then forgotten

**Found by.** The simulator of launches.

**How it showed.** The few keepers that knew of it were all started afresh, and the job ran on.

**Cause.** It was confirmed once more keepers than there are spares had it.

**Fix.** It is confirmed once every machine has it. Meanwhile `sluice stop` says that it waits. 
A spare that was out of reach throughout can still resume the job with machines whose command is run again. That is [still open](stop-is-forgotten-by-a-keeper-that-was-away.md).

**Test.** `test_a_stop_waits_for_a_machine_that_is_silent` in `tests/launch/restarts/test_refused_drains.py`.
