# A rerun from a backup of the shared folder deleted the backup

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a run with `FRESH=1`, a run with `FRESH=0` and the backup started from nothing, and emptied it without a word.

**Cause.** A local ledger's fresh start was applied to whichever shared folder a later run named.

**Fix.** Only a run with `FRESH=1`, or that folder's own ledger, discards what is there. If only local ledgers say so, the job is refused, and is told
how to resume.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_fresh_start_does_not_reach_into_a_backup`.
