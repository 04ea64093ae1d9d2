# Under Slurm, a dead spare failed the start

**Found by.** An independent tester of Slurm jobs.

**How it showed.** The spare lost power just before `sluice run` began, and Slurm had not noticed yet. The job failed, though the nodes for its ranks were sound.

**Cause.** All keepers are one step. If a node does not answer, `srun` has that step killed everywhere.

**Fix.** [`srun` is kept stopped](../stopped-srun.md) while the keepers are heard. That comes a second after the sound nodes have called, and a dead node takes `srun` at least 3 s to give up. If the launch fails sooner, as when the spare refuses the connection, the start still fails. That is [an open bug](slurm-start-fails-despite-a-spare.md).

**Test.** `tests/launch/under_slurm/test_slurm_dead_spare.py`.

**Cost.** See the entry on stopping `srun`.
