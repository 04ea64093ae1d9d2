# A preemption was missed while Slurm was still sending its signal

**Found by.** The developers, when `a_preempted_job_without_a_step_is_left_for_slurm_to_requeue` failed in 11 of 60 runs on a slowed host.

**How it showed.** A job with `--local-nodes` ended at the start of its `GraceTime`, and was not requeued.

**Cause.** At a SIGTERM, Sluice asks `squeue` whether its running job has been preempted. But until every node has answered that signal, the job's state is `SIGNALING`, and the question left it out. The more nodes, the longer that lasts.

**Fix.** The question includes that state.

**Test.** `it_runs_on_although_slurm_is_still_signalling_another_node` in `tests/launch/under_slurm/test_slurm_last_commit.py` stops one node's `slurmd`. Without the fix the job gets SIGTERM.
