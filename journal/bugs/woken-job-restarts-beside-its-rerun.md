# A frozen job woke, and restarted beside its rerun

**Found by.** An independent tester of [the written term](../written-term.md).

**How it showed.** All hosts of a job with `--restarts` stood still. The same command waited for the term and started. The old launchers then woke and began a new attempt, and both runs wrote one file.

**Cause.** The lease ends only the running attempt, and a holder that found its file removed just made it again.

**Fix.** A holder that has stood still for its term, and finds its file gone, has been outwaited. Its job does not restart, and says why.

**What is left.** A job that wakes while the rerun still waits looks sound, and the same command may start beside a sound job.

**Test.** `test_a_job_that_has_been_outwaited_does_not_restart_over_ssh` and `test_nor_under_join` in `tests/launch/restarts/test_long_terms.py`.
