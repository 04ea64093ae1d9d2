# An input that was edited during a resumed run passed for its output

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its second version.

**How it showed.** That run took its state from the checkpoint, and did not read the model. After an edit, the next rerun resumed with the old model's
result.

**Cause.** Each run found out anew which files the job reads.

**Fix.** The manifest has that too.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `nor_is_one_that_an_earlier_run_has_read`.
