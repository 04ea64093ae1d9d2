# A second run between two attempts set the first run back

**Found by.** An independent tester of the operator's tools.

**How it showed.** No rank holds a lock between attempts. A second run resumed shared step 20 then, and the first one's restart did the same, although
it had step 160.

**Cause.** The second run's ledger had the higher epoch.

**Fix.** A restart prefers its own newest commit to any stamp that has not got further. The second run is still let in during that gap.

**Test.** `CheckpointChoice.ASecondRunBetweenTwoAttemptsDoesNotSetTheFirstBack`.
