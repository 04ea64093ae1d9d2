# An input that was removed and made again before the restore passed for touched

**Found by.** A second independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it showed.** `install` or `git checkout` replaced the input between its reading and the restore. The rerun resumed with the new one.

**Cause.** ext4 gave the new file the old inode, and the removal's events counted as a mere touch.

**Fix.** A removal counts as a finished write.

**Test.** `nor_is_one_that_is_edited_elsewhere_or_while_the_job_has_it_open` in `tests/launch/checkpoints/test_inputs.py`.
