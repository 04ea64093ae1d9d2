# A start failed if Slurm's controller was away for 15 s just after the launch

**Found by.** An independent tester of the fix of [slurm-rerun-waits-behind-orphaned-srun](slurm-rerun-waits-behind-orphaned-srun.md), which caused it.

**How it showed.** The keepers took over a second to call, and `slurmctld` was restarted just then. They all gave up on the front, and the job exited with 1.

**Cause.** The front asked `scontrol` for earlier steps after one second, and answered nobody until that returned.

**Fix.** That first question gets 2 s. Its answer only lets an orphan's time begin sooner.

**Test.** `test_a_slow_start_needs_no_answer_from_the_controller` in `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** None. The questions of a start that has had no call for 20 s [still have no limit](second-look-at-steps-blocks-the-front.md).
