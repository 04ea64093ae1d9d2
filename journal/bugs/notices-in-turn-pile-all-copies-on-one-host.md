# If seven of eight hosts had their SIGTERM first, the last commit sent all copies to the eighth, and failed

**Found by.** An independent tester of the operator's tools.

**How it showed.** The commit failed for want of room, and nothing reached the shared folder.

**Cause.** The holders were chosen among the machines that seemed to stay, even when the job could not go on.

**Fix.** [A commit always uses the usual holders](four-times-the-room-is-too-little.md), and a last one with a shared folder moves no copies.

**Test.** `test_a_last_commit_moves_no_copies_if_it_has_a_shared_folder` in `tests/launch/checkpoints/test_commits.py`.
