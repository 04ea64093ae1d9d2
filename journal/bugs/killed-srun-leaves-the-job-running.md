# A job runs on after both processes of `srun` have been killed

**Found by.** An independent tester of [the watch on the launcher](nothing-watches-the-launcher.md).

**How it shows.** SIGKILL goes to the process group of `srun`, as with `kill -9 %1`. A minute later all ranks still run, and would do so beside a rerun. So it is at `bed7af62`.
If only the first process is killed, the second cancels the step.

**Cause.** Agents watch their node's `slurmstepd`, which outlives `srun`.

**Still open.** No fix was tried. Slurm still counts the step as running, and goes on reading the ranks' output. An agent could call `srun`'s port from time to time, but a firewall's refusal would then end a healthy job.

**Test.** Expected to fail: `tests/launch/under_slurm/test_slurm_dead_launcher.py`.
