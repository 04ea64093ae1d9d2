# With `hidepid`, a batch job took itself for the step that had submitted it

**Found by.** An independent tester of batch jobs.

**How it showed.** `sluice run -n 6` put all ranks on one of three nodes, and `mpiexec` ran one rank in place of six. Both exited with 0.

**Cause.** Only the title of `slurmstepd` told a batch script from a task, and `/proc` hid it.

**Fix.** [A hidden `slurmstepd`'s step](../no-privilege.md#a-hidden-slurmstepd) is read from its task's command line, and from the names of the host's sockets if the script has become another program.

**Test.** `test_a_batch_job_is_not_taken_for_the_step_that_submitted_it` in `tests/launch/under_slurm/test_slurm_hidepid.py`.
