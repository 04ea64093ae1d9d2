# A preempted job with `--hosts` or `--local-nodes` ended at once, so Slurm did not requeue it

**Found by.** An independent tester of [the schedulers' ends](../announced-ends.md).

**How it showed.** With a `GraceTime`, the job saved, exited with 75 and left the queue. The release ran on until Slurm requeued it.

**Cause.** The new idle step passed on the SIGTERM with which the `GraceTime` begins. No release had this.

**Fix.** It keeps that one back. The library sees the end of that time as the job's limit, and Slurm's second SIGTERM is passed on.

**Test.** `launch.slurm_last_commit.Requeueing.a_preempted_job_without_a_step_is_left_for_slurm_to_requeue`.
