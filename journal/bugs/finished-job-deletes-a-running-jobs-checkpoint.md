# A job that finished deleted the checkpoints of another that was still running

**Found by.** An independent tester of the checkpoints.

**How it showed.** Two jobs of one command ran with their hosts in another order. After the second had ended, the first one's restart found its
checkpoint lost.

**Cause.** The lock covered one position on a host, and the end removed every older shelf beside its own.

**Fix.** A new run is refused if any shelf on its hosts is locked by another. The end removes only its own lineage, under the shelf's lock.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_second_run_is_refused_whatever_the_order_of_its_hosts` and
`another_lineage_is_neither_deleted_...`.
