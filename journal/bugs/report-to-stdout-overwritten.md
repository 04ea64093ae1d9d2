# A report on standard output was overwritten

**How it showed.** With `--report /dev/stdout > log`, the script's next line overwrote the start of the report.

**Cause.** The file was opened anew, and so had an offset of its own.

**Fix.** A path that stands for one of our descriptors, or for the file that our output goes to, is written through that
descriptor. A report for any stream waits in memory until the ranks' output has been written
(`launch/report/report_delivery.h`), so it mixes with no line and has the final exit code.

**Test.** `test_on_standard_output_it_follows_the_ranks_lines_and_is_not_overwritten` and
`test_on_a_stream_it_knows_of_lost_output` in `tests/launch/output/test_report_file.py`.

**Cost.** Such a report comes only after a slow reader has taken the ranks' output. It waits in a memfd, so `ulimit -f`
applies to it.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A report on the file
that the output is appended to, on descriptor 7 and on a process substitution arrived. `/dev/full` and a closed descriptor
gave a line and exit code 1.
