# A full disk failed an atomic write into preallocated space

**Found by.** A tester who tried to break the fix of [atomic-read-returns-half-a-write](atomic-read-returns-half-a-write.md).

**How it showed.** A program preallocated its file, and the disk then filled up. Its first atomic write failed with
`MPI_ERR_NO_SPACE`.

**Cause.** The hidden file of notes was empty until then, and could not grow.

**Fix.** The first rank preallocates it when it makes it. If there is no room even then, only writes fail.

**Test.** `files.saving.an_atomic_write_needs_no_room_beyond_its_own`.

**Cost.** Room for 16 bytes for each rank, when atomic mode is first turned on.

**What failed on the way.** Always writing zeroes there failed a test of deadlocks, which stalls the first rank's first write.
Zeroes are now written only where there is no `fallocate`.

**Review.** The reproduction passes. Beyond that the reviewer only read the change, and found no fault.
