# After a restart, the report's page draws recoveries too early

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** After a restart, the report's page draws the recoveries and the pools' fill at the wrong times: too early by all that came before the last attempt.

A job overflows at every step until its end. Its first attempt loses a rank after 8 s, and its second runs for 4 s. The chart's axis is the whole job,
but the bars stop at a third of it, so the job seems to have had its overflows before the loss and none since. `began_ms` and `pool_history` count from
the last attempt's start, while `started_at` and `elapsed_ms` count from the launch, and no field gives the difference. So the summary's "Slowest at T"
cannot be matched with a system log either: in a job of 30 hours it may be a day off.

How often: 3 of 3 runs.

**Promise.** reference.md: began_ms is "when its first rejection happened"; the page: "Each one, by when it began".

**Cause.** job_time (src/cli/report/report_page.cpp) takes elapsed_ms, and the recoveries' times lack RunOptions::elapsed (src/launch/report/report.cpp).

**A fix to try.** Add the job's age at the attempt's start to those times. An axis of the attempt alone, with its start given, passes too.

**Test.** Expected to fail: `tests/reproductions/page-misdates-recoveries-after-a-restart`, in `make test-open-bugs`.
