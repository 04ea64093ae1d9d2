# Under another launcher, a job that had stopped early passed for finished

**Found by.** An independent tester of the checkpoints.

**How it showed.** Rank 0 exited with 3, and the rerun lacked its host. That run started from nothing, and deleted a whole checkpoint. So it did after
SIGUSR2, and when an old mark came back.

**Cause.** The ranks guessed the job's exit code from marks that each left on its own machine.

**Fix.** The guess is deleted. The copies stay until the script runs `sluice finished`. A mark now has its epoch, and does not count for a lineage
that has gone on. **Cost:** such a script needs that line, or its next run is refused.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `OtherLaunchers`; and `CheckpointChoice.AnEarlierRunCountsUnlessItHasFinishedOrWasDiscarded`.
