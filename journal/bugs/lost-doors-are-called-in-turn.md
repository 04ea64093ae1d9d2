# Under `--join`, a lost first rack ended the job, and after three losses so did a cut of 7 s

**Found by.** A review of restarts on 256 machines.

**How it showed.** Machines 1 to 3 lost power and were replaced. A later cut of 7 s made a sound machine kill its ranks. With an eighth of 256 machines lost from machine 0 on, there was no restart.

**Cause.** A keeper called keepers 0 to S in turn, and gave each silent one 9 s.

**Fix.** [It calls in waves](../one-controller.md#whom-a-keeper-calls), and no call waits for another.

**Test.** `AShortCutAfterThreeLossesIsOnlyADelay` and `OutlivesItsFirstRackInOneRestart` in `tests/unit/protocol/job/simulated_launch_test.cpp`. They cannot run on the old code, whose calls were outside the simulator; the first reproduction passes on real processes.
