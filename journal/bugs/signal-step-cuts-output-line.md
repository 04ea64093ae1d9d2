# The step that passes a signal on wrote into a rank's line

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With `2>&1`, a job that ended soon after a signal had "srun: error: ... Killed" in the middle of a line, in 6 of 30 runs, and exited with 0.

**Cause.** That step wrote straight to our standard error, and is killed when the job ends.

**Fix.** Its output goes into memory, where only the nodes' confirmations are looked for.

**Test.** `test_what_a_signals_step_prints_is_not_mixed_into_the_output` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** srun's reason for a failed step is not shown.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. A soak of 90 s with random signals, wrappers and slow readers cut no line.
