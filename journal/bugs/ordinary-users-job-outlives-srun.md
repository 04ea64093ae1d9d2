# An ordinary user's job ran on after `srun` had been killed

**Found by.** An independent tester of Slurm.

**How it showed.** Both processes of `srun` were killed, and 40 s later the ranks still ran. Root's ended.

**Cause.** [No knock left](ordinary-user-cannot-knock.md), so `srun`'s port was never found open, and its refusals proved nothing.

**Fix.** That of the knock. The first one is now made before any rank leaves `MPI_Init`, so an `srun` that is killed in its first second is noticed too.

**Test.** `tests/launch/under_slurm/test_slurm_dead_launcher.py`, whose job an ordinary user now runs.
