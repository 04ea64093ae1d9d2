# With `SLUICE_CHECKPOINT_LOCAL` on a disk, a power loss of all machines could take a confirmed commit

**Found by.** An independent tester of the checkpoints, by reading.

**How it showed.** It was not seen. The new checkpoint was only in the page caches when the old one was deleted.

**Cause.** The library relied on the second copy, and synced nothing local.

**Fix.** Files, folders, copies and ledgers are synced before they count. In memory that does nothing.

**Test.** `test_a_local_disk_is_synced` in `tests/launch/checkpoints/test_commits.py`. It sees the calls; no power was cut.
