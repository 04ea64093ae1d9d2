# With the local folder on a file server whose locks are local, a restore deleted every copy

**Found by.** An independent tester of the checkpoints.

**How it showed.** The restore succeeded, and returned a folder that was gone.

**Cause.** Each machine adopted all shelves that it could lock, which were the other machines' own, and then removed them.

**Fix.** Each attempt draws a number, and puts it into its shelves before any is adopted. A shelf with that mark is left alone.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `the_local_folder_may_be_on_a_server_whose_locks_are_local`.
