# Another user could misuse a report in a shared folder

**How it showed.** In a folder like `/tmp`, another user could fail a job by taking the name of its draft, or have the
report replace a private file through a link.

**Cause.** The draft's name held the process id, and the launcher resolved anybody's links itself.

**Fix.** The draft has a random name. A link at the report's path is followed only if it is ours or root's, and a
stranger's FIFO in a sticky folder is not written to. In such a folder a placeholder holds the report's name from the
start, because only a file's owner can replace it there.

**Test.** The class `SharedFolder` in `tests/launch/output/test_report_file.py`.

**Cost.** In a sticky folder the report exists while the job runs, with a null `exit_code`. A user who takes the name
before the job starts can still have it refused, but at once and with a clear line.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A private file stayed
whole behind another user's link, behind our own link to that link, and behind a hard link.
