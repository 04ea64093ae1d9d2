# After a node's reboot, a finished job left its checkpoints in memory

**Found by.** An independent tester of checkpoints.

**How it showed.** About 480 MB stayed on each node.

**Cause.** The front let srun run as soon as the job was over. srun found its broken connection, and had the step killed during the removal.

**Fix.** srun stays stopped until the keepers that have copies have hung up, for at most 30 s.

**Test.** Only the tester's reproduction on a real Slurm, which now passes. `tests/launch/checkpoints/test_final_code.py` checks that nothing is left, but has no rebooted node.
