# In an allocation, `sluice run` waits without end if all of a job's machines freeze

**Found by.** The author of the fix of [allocation-hangs-on-frozen-machine](allocation-hangs-on-frozen-machine.md), from which it is left over.

**How it showed.** After `salloc -N1`, the `sluice run` on the node was stopped. The one in salloc's shell did not end.

**Cause.** srun's parent listens for silence only after a machine has left, and here none does.

**Still open.** Silence of all machines is also what srun's parent hears when Slurm suspends the job, when srun is stopped, and when the login host is
cut off from the nodes. Ending the job on that would kill healthy ones. The end of the ranks' output is no sign either, since ranks may send it to
files of their own.

**Test.** `test_nor_does_the_only_machine_of_a_job` in `tests/launch/test_slurm_frozen.py`, which is expected to fail.
