# A job whose output or report failed lost all its checkpoints

**Found by.** An independent tester of checkpoints.

**How it showed.** On a full disk the job exited with 1, and its rerun started from nothing.

**Cause.** The front dismissed its keepers with the ranks' exit code, before it had written the last output and the report.

**Fix.** Keepers that have copies wait for the final code. A forked one first lets go of the front's forwarder, which would otherwise wait for it.

**Test.** `tests/launch/checkpoints/test_final_code.py`.
