# Under `ulimit -f`, a commit killed the rank with SIGXFSZ

**Found by.** An independent tester of the checkpoints.

**How it showed.** Two files of 600 kB under a limit of 1,000 KiB ended the job with 153.

**Cause.** A copy is one file with all of a rank's bytes.

**Fix.** The library compares each file's length with the limit before it writes, and the commit fails with that cause. A file of the program's that has reached the limit counts as cut short. Cutting a copy into parts would let such a job commit, but would change the stored format.

**Test.** `test_a_copy_over_the_limit_on_files_fails_the_commit_and_kills_nobody` in `tests/launch/checkpoints/test_commits.py`.
