# A series of jobs within one Slurm step could mix

**Found by.** A reviewer of the known issues.

**How it showed.** `srun` starts a script that runs one `sluice run` for each shot. A machine that skips a shot joins the others' earlier one, and all exit with 0.

**Cause.** `SLURM_STEP_ID` counted as a name, though a step's task may run any number of jobs.

**Fix.** A step names a job only if `sluice run` is its very task, by `SLURM_TASK_PID`. The report's `%j` already went by that rule, and both now share it. No other place takes a name from the step.

**Test.** `test_a_step_whose_tasks_are_scripts_does_not_serve_as_the_name` in `tests/launch/join/test_series.py`.

**Cost.** A script that `srun` starts needs `exec` or `--job-name`. We had thought that too much to ask, but the refusal comes at the start and names its cure.
