# With the room that the manual asks for, a drain's commit failed, and a returning host ended the job

**Found by.** An independent tester of the checkpoints.

**How it showed.** With 4.5 times a rank's files, a drain's commit failed with `No space left`. Two drains together then left no copy. A host that came back with an old draft had no room for its restore.

**Cause.** A drain gave one machine a second machine's copies while it still had the old checkpoint, which makes five times. A restore removed old files only after it had fetched.

**Fix.** A drain's commit now uses the usual holders, frees the old checkpoint, and only then moves copies, spread over all machines that stay. If the commit fails, the older checkpoint is moved instead. See [what a commit promises](../what-a-commit-promises.md). The restore removes a host's outdated files before it fetches.

**Test.** `test_a_notice_leaves_two_copies_on_machines_that_stay` in `tests/launch/checkpoints/test_commits.py`. `EveryPieceGetsTwoCopiesOnMachinesThatStay` in `tests/unit/checkpoint/rules_test.cpp` bounds the load for every set of leaving machines.
