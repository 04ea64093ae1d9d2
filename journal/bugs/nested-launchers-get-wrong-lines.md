# Two error lines were wrong for a launcher below another one

**Found by.** The author of the fix of [nested-launcher-joins-outer-job](nested-launcher-joins-outer-job.md), from which they were left over.

**How it showed.** `srun --mpi=none` below `sluice run` or a PMI launcher was refused with the advice to keep a descriptor open. And a task that was stopped while
an inner PMIx job started was named by its rank in the outer job.

**Cause.** srun passes on variables but no descriptors, which looked like a wrapper's doing. And a task's name came from `PMI_RANK` whenever that was set.

**Fix.** If the descriptor is gone and the nearest launcher is an srun that serves no PMI, the line says so, and names the options that work. A task is named by the
variable of the protocol in use.

**Test.** `test_nor_is_it_blamed_on_a_closed_descriptor` and the one after it in `tests/launch/under_slurm/test_slurm_nested.py`, and
`test_it_is_not_named_by_the_variable_of_an_outer_launcher` in `tests/launch/pmix.py`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** The tests pass. `srun --mpi=none` below `sluice run` gave the new line. Jobs still ran under `srun --mpi=pmi2` in a PID namespace, without `PMI_JOBID` or
`SLURM_STEP_ID` and below `sluice run`, and under `srun --mpi=pmix` with a stray `PMI_RANK`. The name of a stopped task was checked only by its test.
