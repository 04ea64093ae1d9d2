# An output that was updated in place through a link had its rerun refused

**Found by.** A second independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**Cause.** Open files were matched by their paths, and `/proc` shows those without links. So the rank was not seen to have the file open.

**Fix.** The links are resolved, if the arguments name at most 64 files.

**Test.** `and_after_its_writes_in_place_through_a_link` in `tests/launch/checkpoints/test_inputs.py`.
