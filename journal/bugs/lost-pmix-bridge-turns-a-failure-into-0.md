# After its PMIx bridge was killed, a failed job made `srun` exit with 0

**Found by.** An independent tester of [the bridge's early goodbye](pmix-kills-survivors-of-a-crashed-rank.md), which caused it.

**How it showed.** The bridges were killed, and the job ran on. A rank later aborted behind `prog; true`, and `srun` exited with 0, in 4 runs of 4.

**Cause.** Slurm no longer notices a bridge's death. The agent took the closed socket for a launcher that had gone, and let the wrapper go.

**Fix.** An agent that holds a wrapper kills it after the grace, whether or not it can abort the job.

**Test.** `test_a_wrapper_cannot_hide_a_failure_though_the_bridge_has_been_killed` in `tests/launch/under_slurm/test_slurm_last_task.py`.

**Cost.** Without a bridge, the machine's other wrappers run to their own end.
