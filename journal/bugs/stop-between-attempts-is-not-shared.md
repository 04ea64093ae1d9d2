# A job that was stopped between two attempts left its last commit only on its machines

**Found by.** The author of [the fix for a stop during a drain](stop-during-a-drain-is-not-shared.md).

**How it showed.** After a drain or a loss, the job was stopped before its next restore. A rerun on other hosts went back to the shared folder's checkpoint.

**Cause.** Only ranks copied checkpoints, and there were none then.

**Fix.** The desk notes the shared folder, and the latest commit whose copy the ranks have waited for. If a stopped job has a newer one, each keeper copies its own pieces, and the front waits for them.
Both holders of a piece may copy it at once, so each writes aside and renames. We did not make a drain's commit wait for the shared folder: that would slow every drain, and not help after a loss.

**Test.** `a_stop_before_the_next_restore_is_shared` and the test after it, in `tests/launch/checkpoints/test_commits.py`.
