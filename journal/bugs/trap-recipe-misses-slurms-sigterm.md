# After `trap : TERM`, a job with a list of hosts never heard Slurm's SIGTERM

**Found by.** An independent tester.

**How it showed.** Under `proctrack/cgroup`, ranks that `--hosts` or `--local-nodes` had started computed on until they were killed.

**Cause.** That tracker signals only a step's tasks and the script's shell, and such a job has no step. For the same reason it missed `--signal` and a preemption under any tracker, even with `exec`.

**Fix.** Such a job gets an idle step that passes on SIGTERM, SIGUSR1 and SIGUSR2. See [the design](../announced-ends.md).

**Test.** `launch.slurm_last_commit.Signals.a_job_without_a_step_hears_what_slurm_tells_its_steps`. It uses `scancel --signal`, which reaches only steps; the tester's case was rerun with the real tracker.
