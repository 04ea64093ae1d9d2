# In an allocation, a rerun waited for ever behind a killed front's `srun`

**Found by.** An independent tester of restarts, in two seeded jobs.

**How it showed.** A node was lost, the front was killed, and the line was given again. The node rebooted before Slurm had given it up. After 430 s the rerun still waited for the nodes.

**Cause.** The old `srun` outlived its front, and waited for the lost task. [The search for dead steps](rebooted-spare-blocks-the-next-job.md) took any living `srun` for a living job.

**Still open.** a4e41c9d counted an `srun` as dead once its front was gone. That [let the next job start beside living ranks](next-job-overlaps-a-living-step.md), which is worse, and was undone.

**Test.** `test_a_rerun_does_not_wait_behind_the_srun_of_a_killed_front` in `tests/launch/under_slurm/test_slurm_orphaned_step.py` is expected to fail.
