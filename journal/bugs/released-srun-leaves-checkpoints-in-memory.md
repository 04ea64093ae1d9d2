# After a node's reboot, a finished job left its checkpoints in memory

**Found by.** An independent tester of checkpoints.

**How it showed.** About 480 MB stayed on each node.

**Cause.** The front let srun run as soon as the job was over. srun found its broken connection, and had the step killed during the removal.

**Fix.** srun stays stopped until the keepers that have copies have hung up, for at most 30 s.

**Test.** `tests/launch/checkpoints/test_slurm_removal.py` holds up one keeper, and demands that srun is still stopped. Only the tester's reproduction reboots a node.
