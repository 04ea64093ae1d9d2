# Preallocation failed on a file that was open for writing only

**How it showed.** On a file system with no `fallocate`, `MPI_File_preallocate` of a file with data in it failed with "Bad
file descriptor".

**Cause.** The fallback of `posix_fallocate` reads the file.

**Fix.** Our own fallback only appends. See [preallocate-on-nfs-zeroes-data](preallocate-on-nfs-zeroes-data.md).

**Test.** `files.saving.preallocation_needs_no_right_to_read`.

**Cost.** None beyond that entry's.

**Review.** The reproduction passes. See also the review of [the other entry](preallocate-on-nfs-zeroes-data.md).
