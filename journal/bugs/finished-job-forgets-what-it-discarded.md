# A checkpoint that `FRESH=1` had discarded came back once the fresh run had finished

**Found by.** An independent tester of the operator's tools.

**How it showed.** A host that the fresh run lacked still had it. The next run resumed it, and gave the old input's result.

**Cause.** Only the ledger knew of the discarding, and it went with the finished job's shelf.

**Fix.** That job leaves a mark with the epoch of its fresh start.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `what_was_discarded_stays_so_after_the_fresh_run_has_finished`.
