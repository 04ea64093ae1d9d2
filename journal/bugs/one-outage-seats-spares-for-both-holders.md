# After a switch's outage, spares replaced both holders of a piece

**Found by.** An independent tester of checkpoints.

**How it showed.** All hosts came back with their files, two of them a second late. The restore failed.

**Cause.** The job restarted as soon as the spares sufficed.

**Fix.** It waits for up to `--join-timeout` for one of the holders; see [the design](../controller-knows-the-copies.md). So the loss of both for good now costs that much more time.

**Test.** `WaitsForOneOfTwoHoldersThatAreCutOff` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
