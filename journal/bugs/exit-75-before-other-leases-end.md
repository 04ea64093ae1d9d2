# In two more cases a front exited with 75 while old ranks could run

**Found by.** [The simulator of launches](../one-controller.md#the-simulator).

**How it showed.** A keeper was killed and replaced while no spare was left for another machine. Or a host shut down in the last attempt while another was frozen.

**Cause.** Only a restart waited for a replaced keeper's ranks. And a shutdown's exit code became 75 only after the frozen host had been given up.

**Fix.** Both now wait for the lease.

**Test.** `AsksForNoRerunWhileAnEarlierKeepersRanksMayRun` and `AShutdownInTheLastAttemptDoesNotCutShortTheWaitForAFrozenHost` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
