# An input that was edited on another host before the restore was resumed

**Found by.** An independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it showed.** The job read its model and loaded for a while. Meanwhile the model was edited elsewhere, or its link was changed. The rerun gave the old result with exit code 0.

**Cause.** The restore looked for early edits only where inotify had seen a write, and then took the digest of the new bytes. A rank without a watch even took the change for the job's.

**Fix.** The watcher compares each file that was read with its state at the loading, and refutes that rank's claim.

**Test.** `nor_is_one_that_is_edited_elsewhere_or_while_the_job_has_it_open` in `tests/launch/checkpoints/test_inputs.py`.
