# The drain of the front's own host passed for done

**Found by.** An independent tester of the operator's tools.

**How it showed.** The ranks moved, the operator shut the host down, and the job ended.

**Cause.** A drain looked only at keepers.

**Fix.** It is refused, with the cure.

**Test.** `tests/launch/restarts/test_refused_drains.py`.
