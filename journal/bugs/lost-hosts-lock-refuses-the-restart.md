# A lost machine's lock on the shared folder refused the restart of a job of one machine

**Found by.** An independent tester of the checkpoints.

**How it showed.** The restore failed with `another run of this command is using`.

**Cause.** A restart in which no machine remembered a restore passed for a new run, which insists on the lock.

**Fix.** Only a first attempt insists on it.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_lost_machines_lock_does_not_refuse_the_restart`.
