# A link within a checkpoint dangled on a spare

**Found by.** An independent tester of the checkpoints.

**How it showed.** The program linked `latest` to a file of its draft by the full path, which has the machine's number in it.

**Cause.** A link's target was stored as it was.

**Fix.** The commit makes a link into the rank's own folder relative, and one that climbs out of the job's folder absolute. It refuses a link to anything else in the job's folder, such as an older checkpoint.

**Test.** `test_links_hold_in_another_folder_or_are_refused` in `tests/launch/checkpoints/test_commits.py`.
