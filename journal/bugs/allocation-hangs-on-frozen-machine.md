# In an allocation, `sluice run` never ended after a machine had frozen

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** One node's `sluice run` was stopped. The other machines failed and left, but the `sluice run` of the batch script still
held the allocation 400 s later. If that process was killed instead, the exit code was 137 and not 1.

**Cause.** srun waits for all of its tasks, and its parent never learnt that the job had failed. It passed on srun's exit code, which is the
highest of any task.

**Fix.** Through srun's standard error each machine sends a pulse every 2 s, and its exit code if it fails. After a failure, srun's parent
has srun kill the tasks when none has been heard for the silence limit and the grace together. Time for which our own reader holds the
stream up does not count. The exit code is the highest that a machine has sent.

**Test.** `tests/launch/under_slurm/test_slurm_frozen.py`, and `test_a_killed_agent_gives_the_jobs_exit_code` in
`tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** A thread on each machine, and a few bytes from it every 2 s. By default the script goes on about 45 s after the freeze. This fix did not cover a machine
that freezes [when the job has succeeded](allocation-hangs-after-success.md), or that is [the job's only one](allocation-waits-for-its-only-machine.md).

**What failed on the way.** A plain time limit after the failure, which srun's `--wait` offers, was not tried: it would cut short a core
dump or a slow report.

**Review.** The reproduction and the tests pass. With a real Slurm, `sluice run` also ended with 1 when machine 0 was frozen, and when a machine was
frozen together with its forwarder or its `slurmstepd`. The pulses ended no healthy job and lost no line when srun's parent was stopped for 25 s, when
the reader stalled for 30 s, or when machine 0 waited 30 s for its report's reader under `--silence-limit off`.
