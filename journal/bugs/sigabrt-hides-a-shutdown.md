# A shutdown was missed if a rank answered it first with `abort()`

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** Over ssh, a rank got SIGTERM 0.5 s before the rest of its host, and died of SIGABRT, as after an uncaught exception. The job exited with 134, or spent its restart on the dying host.

**Cause.** [The wait for a shutdown](shutdown-that-reaches-ranks-first-exits-0.md) followed only an exit, or a death of SIGTERM.

**Fix.** It follows SIGABRT too, the other way in which a program ends itself.

**Test.** `test_a_sigabrt_that_answers_a_shutdown_is_a_loss` in `tests/launch/signals/test_late_shutdown_gaps.py`.

**Cost.** Such a job ends or restarts 2 s later.
