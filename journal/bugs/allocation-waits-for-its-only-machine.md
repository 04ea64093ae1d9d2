# In an allocation, `sluice run` waits without end if all of a job's machines freeze

**Found by.** The author of the fix of [allocation-hangs-on-frozen-machine](allocation-hangs-on-frozen-machine.md), from which it is left over.

**How it showed.** After `salloc -N1`, the `sluice run` on the node was stopped. The one in salloc's shell did not end.

**Cause.** srun's parent listens for silence only after a machine has left, and here none does.

**Fix.** Silence of all machines is also what srun's parent hears when srun is stopped, and when the login host is cut off from the nodes. So it only leads to a question. After 6 s a step, `sluice-stopped`, looks at each
machine's `sluice run` in `/proc`. The job fails if all of them are stopped, and none runs for the silence limit and the grace. Otherwise the step is repeated whenever the silence has doubled.

**Still open** if no step can be started or see the processes, or if they are held by a debugger or a cgroup's freezer. Nothing then tells them from a sound job whose news is held up. A node that is frozen as a whole is
Slurm's to give up, after `SlurmdTimeout`.

**Test.** `test_nor_does_the_only_machine_of_a_job` and the two after it in `tests/launch/under_slurm/test_slurm_frozen.py`, of which the last is expected to fail.

**Cost.** A silence uses a few of the allocation's steps.

**Review.** The test passes, under ASan and TSan too, and the last one fails as expected. Three stopped machines were given up within 19 s, with a report, also with `SLURM_DEBUG` or
`SLURM_WAIT` set. No sound job was ended by four stops of 9 s that were 0.7 s apart, by `scontrol suspend` for 27 s under a limit of 30 s, or by a stop of 22 s with the limit off.

**Since `bd9037a`.** Ended: [the front](../launcher-one-front.md) makes no further steps.
