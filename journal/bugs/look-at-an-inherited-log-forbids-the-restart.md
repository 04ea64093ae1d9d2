# A look at a log that is open for reading and writing prevents a restart

**Found by.** An independent tester of the fixes to restarts. [A fix](restart-reads-the-rest-of-a-written-file.md) caused it.

**How it shows.** The ranks only write to `3<> log`, and the user runs `tail log`. After a later kill the job is not restarted, and a line says that the file has been both read and written. `3> log` and `3>> log` are not affected.

**Cause.** inotify does not tell who has read.

**Still open,** since the old bug was a wrong answer. Two ways were thought through and not built. fanotify names the reader only to root.
Forgiving reads while an outsider has the file open would also forgive the ranks' own for as long as a `tail -f` runs.

**Test.** Expected to fail: `test_a_users_look_at_a_log_does_not_prevent_the_restart` in `tests/launch/restarts/test_shared_offsets.py`.
