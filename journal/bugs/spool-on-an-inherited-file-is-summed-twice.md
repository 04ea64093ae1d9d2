# A restart counted the records in an inherited scratch file twice

**Found by.** An independent tester of the fixes to restarts.

**How it showed.** Rank 0 wrote 100 records to an empty `3<> scratch`, and was killed as it read them back. The next attempt wrote on from that offset, and summed 6,325 for 5,050, with exit code 0. So it is at `bed7af62`.

**Cause.** [The earlier fix](restart-reads-the-rest-of-a-written-file.md) watched for reads only if the file had something to read when the job began.

**Fix.** Every inherited file is watched, so there is no restart, and a line says why.

**Test.** The last one in `tests/launch/restarts/test_shared_offsets.py`.

**Cost.** [A user's look at such a file](look-at-an-inherited-log-forbids-the-restart.md) now prevents a restart even if it began empty.
