# A job that was killed as it wrote over an old result was refused at its requeue

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** The restore said that the file `image` differed. The release was right.

**Cause.** Outputs were noted only at a commit and at the exit.

**Fix.** A thread notes them as they are written. That takes a few milliseconds, and a machine that dies within those still causes the refusal, which
names its override.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `an_output_that_is_written_between_the_last_commit_and_a_crash_is_no_input`.
