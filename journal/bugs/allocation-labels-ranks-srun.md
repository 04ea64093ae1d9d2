# In an allocation, a rank's own srun labelled its output

**Found by.** A tester of the operator's tools, on the running system. It came with the packets that carry output through srun.

**How it showed.** A rank that called srun, or submitted a job that did, got `0: 42` for `42`. The exit code was 0.

**Cause.** We give srun `--label`, and it sets `SLURM_LABELIO` for its tasks.

**Fix.** Each node restores the user's value before it starts ranks.

**Test.** `test_the_ranks_do_not_inherit_our_labels` in `tests/launch/test_slurm_allocation.py`.

**Cost.** None.
