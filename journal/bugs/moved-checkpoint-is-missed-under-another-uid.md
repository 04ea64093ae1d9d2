# A shared folder that was moved to another user id was passed over in silence

**Found by.** An independent tester of the operator's tools.

**How it showed.** The rerun started from nothing beside a whole checkpoint.

**Cause.** The folder's name has the user's id.

**Fix.** A job that finds its own number there under another id, in a folder that this user owns, is refused and told what to rename.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_folder_from_another_user_id_is_not_passed_over`.
