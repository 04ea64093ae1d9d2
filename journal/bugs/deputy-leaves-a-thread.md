# Under ThreadSanitizer, a hosted job with a report printed a warning

**Found by.** A tester who tried to break the fix of [hosted-report-not-ready-at-finalize](hosted-report-not-ready-at-finalize.md).

**How it showed.** The agent of machine 1 reported a leaked thread, which failed `launch.hydra_ending` and `launch.open_mpirun_ending`. No user was affected.

**Cause.** That agent looks at the report's file on a thread, and joined it when asked to write. After a sound job only machine 0 was still asked.

**Fix.** Every machine is asked again. Only machine 0 writes.

**Test.** `test_no_rank_leaves_finalize_before_the_report_is_written` in `tests/launch/hosted.py`, under ThreadSanitizer.

**Cost.** None.

**Review.** Only read. The test passes in the release build, and was not run under ThreadSanitizer.
