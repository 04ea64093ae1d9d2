# An input that the job has open passes for its output if it is rewritten across a commit

**Found by.** A second independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it shows.** A Fortran job keeps its model open for reading and writing. A copy over that file is still under way at a commit. Every rerun then resumes, whatever the file holds.

**Cause.** [A write that no close has followed](edit-of-an-open-fortran-input-passes-for-output.md) counts as the rank's, and an output stays one.

**Still open.** No fix was tried. The watcher could go on watching such a file, and take the verdict back once a writer has closed it while the rank still has it open.

**Test.** Expected to fail: `nor_is_an_open_input_that_is_rewritten_across_a_commit` in `tests/launch/checkpoints/test_inputs.py`.
