# If seven of eight hosts had their SIGTERM first, the last commit sent all copies to the eighth, and failed

**Found by.** An independent tester of the operator's tools.

**How it showed.** The commit failed for want of room, and nothing reached the shared folder.

**Cause.** The holders were chosen among the machines that seemed to stay, even when the job could not go on.

**Fix.** [A commit always uses the usual holders](four-times-the-room-is-too-little.md), and moves copies only afterwards. A last one starts its copy to the shared folder first, and does not fail if the move does.

**Test.** The two tests `test_a_last_commit_...` of `Placement` in `tests/launch/checkpoints/test_commits.py`.
