# On NFS, only one survivor of a failed job could save its data

**Found by.** An independent tester of MPI-IO.

**How it showed.** Three survivors each wrote their columns of an array. Two got the job-fatal error and wrote nothing.

**Cause.** On NFS each access locks its range, and the wait for a lock ended at once when the job had failed.

**Fix.** That wait goes on until nobody has changed the file for 5 s, so a frozen holder still gives the error. The `_shared` calls
[were mended later](shared-pointer-calls-fail-after-a-failure.md). `nfs:` stood in for a real mount.

**Test.** `files.torn.survivors_take_turns_to_save_on_nfs`.

**Cost.** On NFS a rank that waits for a frozen rank's lock gets its error at least 5 s later.
