# Under `srun`, a crash of the first node's only rank left no line

**Found by.** An independent tester of the operator's tools.

**How it showed.** Three nodes had a rank each, and rank 0 was killed. Under `proctrack/cgroup` the survivors exited with 1, and there was neither a line nor a report, in 11 of 11 runs.
Both were there under `proctrack/pgid` and `proctrack/linuxproc`, if rank 1 was killed, and if the first node had a second rank.

**Cause.** From reading the code: Slurm kills the agent as its node's last task ends. By then it has told the other machines, but `HostedSupervisor::notice_failure` prints the line only after the report.
The deputy stands in only if a machine is blamed.

**Fix.** When a rank of its own fails the job, machine 0 prints the line before any other machine hears of it, and waits half a second at most for that. If it is killed sooner, the deputy finds it lost, and speaks.
Merely putting the line before the report would have left a race between two threads.

The report can still be lost, since Slurm does not wait for it. That is [the launcher killing a survivor](launcher-kills-survivors-first.md), which is open.
Writing it before the news too was turned down: Slurm wins that race, and every survivor's error would then come 11 to 22 s later, and blame the agent.

**Test.** `test_the_cause_is_told_if_the_first_agent_is_killed_just_after_its_only_rank` in `tests/launch/under_slurm/test_slurm_last_task.py`.
It kills the agent itself, since the tests' Slurm has no cgroups.

**Cost.** If the standard error is blocked, survivors get their error half a second later.
