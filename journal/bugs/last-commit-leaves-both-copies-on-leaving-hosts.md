# A last commit left both copies on leaving hosts, and the shared folder was too slow

**Found by.** An independent tester of the changes to the commit.

**How it showed.** A machine and its holder had their notice while the shared folder stood still. The rerun went back from step 280 to 40.

**Cause.** [A fix](notices-in-turn-pile-all-copies-on-one-host.md) had a last commit move nothing, on the guess that the shared folder would take it. No release had this.

**Fix.** The copy to the folder and the move of the only copies go side by side. If a move fails, any commit waits for the folder.

**Test.** `test_a_last_commit_with_a_shared_folder_moves_only_what_would_have_no_copy` in `tests/launch/checkpoints/test_commits.py`.
