# Nothing told of a lost spare

**Found by.** A review of restarts.

**How it showed.** A job's only spare was shut down, and neither the output nor the report said so.

**Cause.** Spares were looked at only when one was needed.

**Fix.** A line names it, and `spares_left` is in the report, the status and the metrics. Under `--join` the lowest keeper prints the line, 20 s after it last heard the spare.

**Test.** `test_a_lost_spare_is_told_of` in `tests/launch/restarts/test_evidence.py`.
