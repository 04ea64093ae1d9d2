# A job runs on after both processes of `srun` have been killed

**Found by.** An independent tester of [the watch on the launcher](nothing-watches-the-launcher.md).

**How it shows.** SIGKILL goes to the process group of `srun`, as with `kill -9 %1`. A minute later all ranks still run, and would do so beside a rerun. So it is at `bed7af62`.
If only the first process is killed, the second cancels the step.

**Cause.** Agents watch their node's `slurmstepd`, which outlives `srun`.

**Fix.** Machine 0's agent knocks at `srun`'s port every 5 s. If a port that was open refuses for longer than the silence limit, the launcher has died. That is the rule by which a keeper judges its front, so silence ends nothing, and nor does a firewall that has always refused, or refuses briefly.

A whole call would make `srun` complain of an empty message, and would fill the backlog of one that is stopped. So the knock [is never completed](ordinary-user-cannot-knock.md).

**What is left.** A firewall that begins to reject in mid-job, and goes on for over 10 s, looks like its death. Until the job has ended, only Slurm keeps a rerun off the same processors.

**Test.** `tests/launch/under_slurm/test_slurm_dead_launcher.py`.
