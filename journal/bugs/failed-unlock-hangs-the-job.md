# A failed unlock hung the job

**How it showed.** One unlock failed with `ENOLCK`. The call succeeded, and the next rank waited for that range for ever.

**Cause.** The unlock was in a destructor, which dropped its result.

**Fix.** An unlock is tried five more times within 0.4 s. If it still fails, the rank closes its descriptor, which frees its
locks, and this call and all later ones on the file fail. A first error other than `ENOLCK` fails the call even if a retry
works, since NFS writes its data back at an unlock.

**Test.** `files.locks.a_failed_unlock_is_tried_again` and `a_lock_that_cannot_be_freed_is_an_error_and_stops_nobody_else`.

**Cost.** None while unlocks work.

**Review.** The reproduction passes. Beyond that the reviewer only read the code, and found no fault.
