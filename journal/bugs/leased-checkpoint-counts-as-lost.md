# A checkpoint counted as lost if a file server had a lease on its files

**Found by.** An independent tester of the checkpoints.

**How it showed.** The rerun went back to an older checkpoint, or failed.

**Cause.** Files are opened with `O_NONBLOCK`, so that a pipe cannot hang us. With a lease, that gives `EWOULDBLOCK`.

**Fix.** After that error, which only a regular file gives, the file is opened again without the flag.

**Test.** `test_a_file_with_a_lease_is_waited_for` in `tests/launch/checkpoints/test_commits.py`.
