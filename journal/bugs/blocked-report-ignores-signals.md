# No signal ended a launcher whose report was blocked

**How it showed.** With `--report` on a FIFO that nobody read, only SIGKILL ended `sluice run`.

**Cause.** The main thread wrote the report while the signals were blocked.

**Fix.** Another thread writes it, and the main thread takes signals (`do_last_errand` in `launch/ending.h`). After an
interrupt the write has 5 s, so that a job that is interrupted still gets its report from a sound disk. A further
interrupt ends the wait at once.

**Test.** `test_one_signal_ends_a_launcher_whose_report_is_blocked` in `tests/launch/output/test_report_file.py`.

**Cost.** An interrupted job loses its report if that takes over 5 s to write.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. SIGHUP ended a
launcher with a blocked FIFO after 5 s, with and without `--local-nodes`.
