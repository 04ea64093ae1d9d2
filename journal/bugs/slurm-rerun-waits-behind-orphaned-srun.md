# In an allocation, a rerun waited for ever behind a killed front's `srun`

**Found by.** An independent tester of restarts, in two seeded jobs.

**How it showed.** A node was lost, the front was killed, and the line was given again. The node rebooted before Slurm had given it up. After 430 s the rerun still waited for the nodes.

**Cause.** The old `srun` outlived its front, and waited for the lost task. [The search for dead steps](rebooted-spare-blocks-the-next-job.md) took any living `srun` for a living job.

**Fix.** An `srun` that a front has started counts as dead once that front is gone. The rerun then overlaps its step, and waits only for [the sign of its ranks](rerun-misses-old-ranks-elsewhere.md).

**Test.** `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** None.
