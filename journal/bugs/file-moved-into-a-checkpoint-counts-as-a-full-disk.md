# A file that the program renamed into its folder counted as having filled the disk

**Found by.** An independent tester of the changes to the commit.

**How it showed.** With room for 4.5 times the file, every commit from the third on failed.

**Cause.** [A new check](save-cut-short-replaces-a-good-checkpoint.md) took all of a draft's blocks for written since `begin`. No release had this.

**Fix.** Only files that have changed since then count.

**Test.** `test_a_file_that_was_only_moved_into_the_folder_has_filled_no_disk` in `tests/launch/checkpoints/test_commits.py`.
