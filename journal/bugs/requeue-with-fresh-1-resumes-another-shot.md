# A requeued loop with `FRESH=1` gave the second shot's checkpoint to the first

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** The script looped over an inherited variable, and was requeued in shot 2. Shot 1 then exited with 0 and shot 2's result. The
release was right.

**Cause.** A requeue spared the job's checkpoint and resumed it, whichever of the script's launches had written it.

**Fix.** A fresh start in a batch job leaves a mark, so the ledger can say that a launch was not the first of its turn. Such a checkpoint is kept, and
the requeued job is refused.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `a_requeued_loop_does_not_give_a_later_rounds_checkpoint_to_the_first`.
