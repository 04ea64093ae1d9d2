# A job is refused if another user has taken its report's name

**Found by.** The developers, who had written it down as a limit.

**How it showed.** If another user makes a file under the report's name in a shared folder such as `/tmp`, the job is refused as it starts.

**Why it is no bug.** The kernel does not let us replace that file, and exit code 0 promises a written report. So the choice is between failing at once, with a line that names the path, and
failing after the job has run. No running job is stopped: [a placeholder](report-in-shared-folder.md) holds the name from the start. A folder of one's own avoids it.

**Test.** `tests/launch/output/test_report_file.py` covers other users.

**Review.** A second reader agrees with this argument, and ran nothing for it.
