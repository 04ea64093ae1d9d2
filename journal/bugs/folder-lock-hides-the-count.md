# A stranger's lock on the folder hid the sign of a shared pointer's count

**Found by.** A tester who tried to break the fix of [label-refused-after-the-open](label-refused-after-the-open.md).

**How it showed.** A process held a read lock on a folder. A file there became read-only after its open, and its hidden file was removed after the first `MPI_File_write_shared`. Another rank's
write then succeeded, on top of the first record. Only the close failed.

**Cause.** The sign was a lock on one byte of the folder, and the kernel tells of only the oldest lock on a byte.

**Fix.** The rank that has taken that lock looks for other locks on the byte. If it finds a stranger's, it labels the folder instead. Every rank looks for that label.

**Test.** `files.pointers.no_count_is_made_anew_in_a_folder_that_somebody_has_locked`.

**Cost.** One more system call when a count starts. The first `_shared` call fails if the folder is so locked, and both it and the file refuse the label.

**Review.** The reproduction passes. With a real `chmod 444` and the hidden file removed, the late rank's write failed and the record stayed, both if the stranger came after the first write and if it left after it.
If it [widened an older lock](widened-lock-hides-the-count.md), the record was overwritten. And a rank that could leave no sign [kept its lock](failed-claim-keeps-its-lock.md). `files.pointers` passes under TSan.
