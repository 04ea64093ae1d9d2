# A job that was submitted from a step ran all its ranks on one node

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** `sbatch -N3` was called in an srun shell. `sluice run` put every rank on the first node without a word. If a rank of a larger job had submitted it, the run was refused.

**Cause.** sbatch and salloc pass on the submitter's variables, and we took those of its step for our own.

**Fix.** They are dropped if a batch script's `slurmstepd`, or an `salloc`, is nearer among our ancestors than any step's.

**Test.** `test_a_job_that_was_submitted_from_a_step_spreads_over_its_own_nodes` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** None.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. Jobs that a rank or a step of two tasks had submitted spread over three nodes, with `sluice run`, `mpiexec` and an srun of their own.
[Three other kinds of start](submitters-variables-still-mislead.md) were still misled.
