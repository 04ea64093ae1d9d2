# The next job of an allocation read half the checkpoint of a killed front's ranks

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** A front got SIGTERM and then SIGKILL, and its ranks took 40 s to save. The script's next job started after 22 s, counted 21 lines of 40, and exited with 0.

**Cause.** An attempt at [slurm-rerun-waits-behind-orphaned-srun](slurm-rerun-waits-behind-orphaned-srun.md), a4e41c9d, overlapped any step whose front was gone. The sign of old ranks holds back only the same program.

**Fix.** That attempt is undone.

**Test.** `test_the_next_job_waits_for_the_checkpoint_of_a_killed_fronts_ranks` in `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** That hang came back, until it got another fix.
