# On a full Btrfs, one more call before the program makes room leaves a torn record

**Found by.** An independent tester of [the fix for a full disk](full-disk-leaves-a-hole-at-the-shared-pointer.md).

**How it showed.** After a failed `MPI_File_write_shared`, and with the disk still full, the program tried a shorter write, an ordered one or a relative seek. Its later retry succeeded one place too far, in 6 of 6 jobs.

**Cause.** Those calls went on although the pointer could not yet be put back, and so dropped or outdated what was owed.

**Fix.** Every call that starts from the shared pointer first takes back all that its thread owes, the last place first, or else fails with the disk's error. A collective one then fails on all ranks.

**Test.** `files.pointers.a_disk_that_fills_at_any_write_of_the_count_leaves_no_hole` now makes those calls too. Without the fix, it is the check of the file's contents that fails.

**Cost.** None.
