# A rerun that committed nothing made the next one delete a newer checkpoint

**Found by.** An independent tester of the checkpoints.

**How it showed.** A job was requeued elsewhere, resumed shared checkpoint 1 and crashed. Back on its first hosts it resumed 1 again, and removed 8.

**Cause.** The highest ledger had the last word, although it only repeated an old stamp. All above it passed for drafts.

**Fix.** The newest stamp that any ledger names comes first. Only the ledger of its own shelf can prove that a stamp is a draft.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_rerun_that_commits_nothing_does_not_outrank_a_newer_checkpoint`.
