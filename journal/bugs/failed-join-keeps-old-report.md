# A job that never started left an earlier job's report

**How it showed.** After a failed join, the report's path still held `"exit_code": 0` from the job before.

**Cause.** The old file was replaced only when the job ended. The new one was also renamed into place without a sync.

**Fix.** Machine 0 removes the old report before anything else can fail, and so does srun's parent in an allocation. The
new one and its folder are synced. A job whose machine 0 is never started, or whose command line is refused, still
leaves the path alone.

**Test.** `test_a_job_that_never_starts_leaves_no_earlier_report` in `tests/launch/output/test_report_file.py`. The syncs have
no test.

**Cost.** Two syncs at the end of a job with `--report`.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A missing program also
leaves no earlier report, on one machine. The syncs were only read.
