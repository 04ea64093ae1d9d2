# In an allocation, a job could not start if `SLURM_HOSTFILE` was set

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With a line for each rank in that file, every node said that it needs one `sluice run`, and the exit code was 2.

**Cause.** Our srun obeyed the file, and started several tasks on a node.

**Fix.** That variable and the others that choose a distribution are dropped before srun starts.

**Test.** `test_a_file_of_hosts_for_srun_is_ignored` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** The ranks do not see those variables.

**What failed on the way.** Nothing.

**Review.** The test passes. Beyond that the change was only read.
