# A drain ended a job that was known not to be restartable

**Found by.** An independent tester of the operator's tools.

**How it showed.** Rank 0 had read a pipe, or the spare had another input. The drain exited with 0, and the job with 75 or 1.

**Cause.** Those obstacles were looked at only for the restart.

**Fix.** The drain is refused with them. Under `--join` each keeper's is in its standing.

**Test.** `tests/launch/restarts/test_refused_drains.py`.
