# Under `hidepid`, a batch job's `exec mpiexec` could start one rank in place of all

**Found by.** The developers, when `a_batch_job_is_not_taken_for_the_step_that_submitted_it` failed once on a slowed host.

**How it showed.** A job was submitted from within a step, and its script ended with `exec mpiexec`. That ran one rank, not six, and exited with 0.

**Cause.** Such a script inherits `SLURM_STEP_ID`. With its `slurmstepd` hidden, it counted as a batch script only if its job had no step with that number on the host. An earlier step of its own could still be there.

**Fix.** In that case Sluice connects to the batch step's socket, and the kernel says which process listens there.

**Test.** `nor_is_it_while_its_own_step_with_that_number_is_there` in `tests/launch/under_slurm/test_slurm_hidepid.py` keeps such a step running. Without the fix it gets one rank.
