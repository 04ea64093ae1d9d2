# The manual's script for requeueing stopped every task of an array

**Found by.** An independent tester.

**How it showed.** When the last task lost a machine, Slurm requeued the healthy ones too.

**Cause.** The script gave `scontrol requeue` its `SLURM_JOB_ID`, which for the last task names the whole array.

**Fix.** It names the task. The call is the script's own, so copies of the old script must be changed.

**Test.** `launch.slurm_last_commit.Requeueing.a_loss_in_an_arrays_last_task_leaves_the_others_running`, which takes the script from the manual.
