# An input that a Fortran job had left open passed for its output once it was edited

**Found by.** An independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it showed.** The user corrected the file in place, on any host and even after a commit. The rerun resumed, and gave the old model's result with exit code 0.

**Cause.** Fortran opens its inputs for writing too, and any change to a file that was open so counted as the job's.

**Fix.** Such a change is only presumed to be the job's, and the machine's watcher can refute that for a file which was read first. A rank writes through its descriptor without closing it. An editor closes or replaces the file, and another host gives no event. A rank that has the file mapped for writing needs no event.

**Test.** `nor_is_one_that_is_edited_elsewhere_or_while_the_job_has_it_open` and the test after it, in `tests/launch/checkpoints/test_inputs.py`.
