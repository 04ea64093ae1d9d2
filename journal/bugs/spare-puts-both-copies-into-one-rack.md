# After a spare was seated, both copies of some ranks lay in one rack, and nothing said so

**Found by.** An independent tester of the checkpoints.

**How it showed.** Three machines were in one rack and one in another, which held only one machine's copies.

**Cause.** Each machine held exactly one machine's copies, and only a run's first restore warned.

**Fix.** A machine of a smaller rack now holds the copies of up to four, while it has room for one more checkpoint beside them. Otherwise the job says so, after any restore.

**Test.** `test_a_small_rack_holds_the_copies_of_a_large_one` and `test_a_small_rack_without_room_is_told_and_commits_go_on` in `tests/launch/checkpoints/test_commits.py`.
