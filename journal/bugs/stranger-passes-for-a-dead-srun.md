# A job waited behind a dead step whose `srun`'s id had gone to another process

**Found by.** The developers, after `test_a_job_starts_after_one_whose_spare_has_forgotten_the_step` had failed once on a host that used up its process ids quickly.

**How it showed.** The next job of an allocation still waited for Slurm after 30 s. That run left no evidence of the cause; this one gives the same symptom when it is forced.

**Cause.** A step counted as alive while any process or thread had the id of its `srun`.

**Fix.** That process must also have `srun` in its name, or `SLURM_JOB_ID` in its environment.

**Test.** `test_it_does_not_wait_for_a_stranger_that_has_a_dead_sruns_id` in `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** None. Another process of a Slurm job can still pass for it, while it lives.
