# A save that a full disk had cut short was committed, if the disk had room again

**Found by.** An independent tester of the checkpoints, by reading.

**How it showed.** A program that ignores a failed write had its short file committed, and the good checkpoint was deleted.

**Cause.** The commit looked only at the room that was free just then, which shows no quota either.

**Fix.** It also fails if the files have taken all the room that there was at `begin`, or if a trial write of 64 KiB fails. A disk that others fill and empty between the two calls still goes unseen, so the manual's example checks its writes.

**Test.** `test_a_save_that_has_filled_the_disk_is_refused_though_it_has_room_again` in `tests/launch/checkpoints/test_commits.py`.
