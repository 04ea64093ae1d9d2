# A requeued loop with `FRESH=1` gave a finished shot's checkpoint to the next

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its second version.

**How it showed.** The script skipped the shot that it had done. The next one exited with 0 and that shot's result. The release was right.

**Cause.** A requeue spared the first launch's checkpoint even if that had finished, as it stays under another launcher, or with a name and a shared
folder.

**Fix.** `FRESH=1` discards a finished job's checkpoint. Under another launcher it is refused if the ranks had got to their end, unless they were seen
to fail.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `a_requeued_loop_does_not_give_a_finished_rounds_checkpoint_to_the_next`.
