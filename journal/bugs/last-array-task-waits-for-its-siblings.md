# In a job array, the last task's rerun waited for the steps of the other tasks

**Found by.** An independent tester of the fix of [slurm-rerun-waits-behind-orphaned-srun](slurm-rerun-waits-behind-orphaned-srun.md).

**How it showed.** After a node's reboot and a killed front, the rerun waited for as long as any other task ran.

**Cause.** The last task has the id of the whole array, so `scontrol` listed every task's steps, and one that lived forbade the overlap.

**Fix.** The steps of other tasks are passed over.

**Test.** `test_it_does_not_wait_for_the_steps_of_its_arrays_other_tasks` in `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** None.
