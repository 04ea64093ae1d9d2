# A job that Slurm preempted with a GraceTime saved, and was never requeued

**Found by.** An independent tester.

**How it showed.** It exited with 143, so the manual's script did not requeue it. Nor did Slurm, which requeues only what still runs when that time is over.

**Cause.** Slurm's SIGTERM always counted as the user's stop.

**Fix.** Before `sluice run` exits with 143 in a job of Slurm's, it asks once whether the job is being preempted, and then exits with 75. So the old script requeues it too. Under `--join` or a plain `srun` the code stays 143.

**Test.** `launch.slurm_last_commit.Requeueing.a_preempted_job_saves_and_is_requeued`.
