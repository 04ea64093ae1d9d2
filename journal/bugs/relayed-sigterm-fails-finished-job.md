# In an allocation, one SIGTERM could fail a job whose ranks all saved and finished

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** All ranks saved their state and exited with 0, and all output arrived. Yet 3 of 100 such runs exited with 1, and gave no cause.

**Cause.** A machine heard of the SIGTERM from another, and finished. Its own copy came later, during its last wait for output, and ended that at once.

**Fix.** That of [first-sigterm-drops-finished-output](first-sigterm-drops-finished-output.md).

**Test.** `test_a_first_sigterm_after_the_job_leaves_a_slow_reader_the_grace` in `tests/launch/output/test_output.py` also sends the signal that stands for a relayed SIGTERM. With the grace taken out of the last wait, it fails for each of the two signals.

**Cost.** None.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. With a slower disk the late copy came [during the writing of the report](sigterm-during-the-report-drops-output.md), and still failed 3 of 6 jobs.
