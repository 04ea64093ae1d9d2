# Under `--join`, a failed report left only machine 0's copies

**Found by.** An independent tester of checkpoints.

**How it showed.** Machine 0 exited with 1 and the others with 0. The rerun found the checkpoint lost.

**Cause.** The machines agree on their code before machine 0 writes the report, and each removed its copies by its own.

**Fix.** The others remove theirs only on machine 0's word: at the join's port, or with restarts in the standings. Without it within 30 s they keep them. Their own exit code is still 0.

**Test.** `tests/launch/checkpoints/test_final_code.py`.
