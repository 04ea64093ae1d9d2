# A shared folder could not be on a server that shows another owner

**Found by.** An independent tester of the checkpoints.

**How it showed.** As with NFS's `root_squash`, the restore refused the folder that it had just made.

**Cause.** The owner was compared with the process's user.

**Fix.** If they differ, it is compared with the owner of a file that the process makes there.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_file_server_may_show_another_owner` and `another_users_folder_is_refused`.
