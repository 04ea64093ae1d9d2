# In an allocation, a rank's own srun labelled its output

**Found by.** A tester of the operator's tools, on the running system. It came with the packets that carry output through srun.

**How it showed.** A rank that called srun, or submitted a job that did, got `0: 42` for `42`. The exit code was 0.

**Cause.** We give srun `--label`, and it sets `SLURM_LABELIO` for its tasks.

**Fix.** Each node restores the user's value before it starts ranks.

**Test.** `test_the_ranks_do_not_inherit_our_labels` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** None.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. A user's own `SLURM_LABELIO=1` reaches the ranks, and a rank's srun prints `42`. Beside a plain srun's
tasks, the only other variable of Slurm's that ranks have is `SLURM_NTASKS_PER_NODE`.
