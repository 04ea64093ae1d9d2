# With `SLURM_EXACT` set, no job started in an allocation

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With `SLURM_EXACT` or `SLURM_EXCLUSIVE` in the environment, srun said that `--exact` and `--whole` exclude each other. The report of that job of three machines said `"nodes": 1`.

**Cause.** Our steps ask for `--whole`, and srun takes the two variables for options. The report that srun's parent writes had that process's own settings, which are for one machine.

**Fix.** The variables are dropped, like those that place ranks. The report gets the number of nodes that srun was asked for.

**Test.** `test_so_are_the_variables_by_which_srun_packs_steps` in `tests/launch/under_slurm/test_slurm_allocation.py`, and the test after it.

**Cost.** The ranks do not inherit the two variables.

**What failed on the way.** Nothing.

**Review.** A job of three machines gave the right sums and a report of three nodes with each of the two variables, and with each of 18 other settings that srun reads from the environment.
With `SLURM_EXACT` in an exclusive allocation, SIGUSR1 reached every rank.
