# Under srun, a series of jobs mixed its shots

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** srun started a script that ran one job for each shot. One launch failed on machine 0, whose next shot then joined the
others' earlier one. The sums were wrong, and all exited with 0.

**Cause.** The numbers of the job and the step were the default of `--job-name`, and a name turns off the comparison of commands. All
launches of one step have the same numbers.

**Fix.** The step is a term of the join by itself. Only a name that the user gives stands for the commands.

**Test.** `test_different_launches_of_one_step_form_no_job` in `tests/launch/under_slurm/test_slurm.py`.

**Cost.** Machines of one step whose commands differ on purpose need `--job-name`, and are told so. A series of [equal
commands](series-of-equal-commands-mixes.md) can still mix.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. Beyond that the change was only read.
