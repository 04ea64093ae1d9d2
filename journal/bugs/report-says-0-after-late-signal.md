# The report said 0 when the launcher exited with 130

**How it showed.** With `--local-nodes`, Ctrl-C just after machine 0 had written the report failed the run, and left the
report as it was.

**Cause.** The report was corrected for only one late failure, which was lost output.

**Fix.** Just before it exits with anything but 0, the launcher compares the report with its exit code, and corrects the
code and the cause.

**Test.** `test_a_signal_after_it_was_written_is_added_to_it` in `tests/launch/output/test_report_file.py`.

**Cost.** A failed run reads its report once.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The report agreed with
the exit code after a signal in the wait for filters. [In a Slurm allocation it did
not](allocation-report-misses-other-machines.md).
