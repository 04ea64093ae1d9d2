# A sound job printed `srun`'s notice of a short wait

**Found by.** `launch.slurm_allocation`, once, at a load of 110.

**How it showed.** A job that was right had "step creation temporarily disabled, retrying" on its standard error.

**Cause.** We infer that Slurm's controller had not yet heard of the previous step's end.

**Fix.** 2a166f14, before `bed7af62`. `sluice run` [drops that line, and itself tells of a long wait](../time-of-the-tests.md#a-failure-that-load-can-cause).

**Test.** `test_a_short_wait_for_the_last_step_is_not_worth_a_line` and `test_a_long_wait_for_the_last_step_is_explained`, which both failed before.

**Cost.** The user no longer sees those two lines of `srun`. No other cost was recorded.
