# Jobs that run within one Slurm step share a report's name

**Found by.** An independent tester of the fix of [steps-share-one-report-name](steps-share-one-report-name.md), which is incomplete.

**How it showed.** `sluice run --report r-%j` ran twice with one step's variables, as it would in the shell of `srun --pty bash`. The second job removed the first one's report. The variables were set by the tester, and not by Slurm.

**Cause.** `name_of_this_launch` takes a step for one launch, and then adds neither the time nor the process id.

**Fix.** A step's number alone names a job only if the step can run no other: `srun` has started the ranks, or this very `sluice run` as its only job. Any other gets the time and a process id too.
The same mistake hit another MPI's `mpiexec` within a step, and a step whose tasks are separate jobs. Keeping the short name unless its file exists was turned down, since jobs that run at once find no file.

**Test.** `tests/launch/output/test_reports_of_one_step.py`, and under a real Slurm the last two tests of `tests/launch/under_slurm/test_slurm_defaults.py`.

**Cost.** A script that `srun` starts, and that must know its report's path, gives `--job-name`.
