# `sluice` aborted if it could not print its own error

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With standard error on a full disk, every error before the job ended in SIGABRT, in place of the exit codes 2, 127 and 1.

**Cause.** `fmt::print` throws if it cannot write, and it was called while the last exception was being handled.

**Fix.** Lines for standard error are written by `fprintf`, also in `sluice status` and in a rank's last words. The last error cannot raise
SIGPIPE either.

**Test.** `test_an_error_that_cannot_be_printed_keeps_its_exit_code` in `tests/launch/output/test_own_lines.py`. It covers `sluice run` alone.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. With both streams on a full disk, errors of `run`, `status`, `report` and `check` and an unknown
command exited with 1 or 2. A rank's last words were only read.
