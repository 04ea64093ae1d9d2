# After a drain, the leaving machine's files had one copy until the restore

**Found by.** A review of the checkpoints' design.

**How it showed.** One more loss in that time took the last commit.

**Cause.** A piece had one holder, and its other copy left with its owner.

**Fix.** A drain's commit gives every piece two copies on machines that stay.

**Test.** `test_a_notice_leaves_two_copies_on_machines_that_stay` in `tests/launch/checkpoints/test_commits.py`.
