# In an allocation, a killed srun ended the job without a line or a report

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** `sluice run` exited with 137, and said nothing.

**Cause.** Slurm kills the machines with their srun, and srun's parent left the cause and the report to them.

**Fix.** If no machine has said that it fails, srun's parent gives srun's end as the job-fatal error, and writes a report without figures if
there is none. The exit code is 1 if a signal has killed srun.

**Test.** `test_a_killed_srun_is_named_in_a_line_and_in_the_report` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** That report is written on the host of srun's parent, which need not be machine 0.

**What failed on the way.** Nothing.

**Review.** The test passes. After `scancel -s KILL` of the step there was a job-fatal line and a report, both with srun's code of 137. The ranks' own
job-fatal line came too, so that one event gave two causes.
