# With Debian 12's Slurm, no checkpoint fell due before the time limit

**Found by.** An independent tester.

**How it showed.** The last checkpoint began only with Slurm's SIGTERM, and one that outlasted the grace was lost.

**Cause.** The library read the limit from `SLURM_JOB_END_TIME`, which Slurm 22.05 does not set. Our test set it by hand.

**Fix.** Rank 0 asks `squeue` on a thread, under any launcher. See [the design](../announced-ends.md).

**Test.** `launch.slurm_last_commit.Limits`, on a real Slurm, under `sluice run` and under `srun`.
