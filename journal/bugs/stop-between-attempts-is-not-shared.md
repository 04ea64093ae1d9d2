# A job that is stopped between two attempts leaves its last commit only on its machines

**Found by.** The author of [the fix for a stop during a drain](stop-during-a-drain-is-not-shared.md).

**How it shows.** After a drain or a loss, the job is stopped before its next restore. A rerun on the same hosts resumes from the last commit. One on other hosts goes back to the shared folder's, and says so.

**Cause.** Only ranks copy checkpoints, and there are none then.

**Still open.** No fix was tried. A drain's commit could wait for the shared folder, which would slow every drain and not help after a loss. Or keepers could copy the pieces within the grace.

**Test.** Expected to fail: `test_a_stop_before_the_next_restore_is_shared` in `tests/launch/checkpoints/test_commits.py`.
