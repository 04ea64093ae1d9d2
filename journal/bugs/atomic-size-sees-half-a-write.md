# The file's size came from the middle of an atomic write

**How it showed.** In atomic mode, `MPI_File_get_size` gave sizes between those before and after another rank's write.

**Cause.** It took no lock, except for one byte on NFS.

**Fix.** In atomic mode, asking for the size or seeking from the end counts as a read of the whole file. `MPI_File_set_size`
counts as a write of it.

**Test.** `files.locks.the_size_is_not_from_the_middle_of_a_write`.

**Cost.** In atomic mode those calls wait for every write that is under way. On NFS, `MPI_File_set_size` takes a lock in
either mode.

**Review.** The reproduction passes. Beside 24 ranks that competed for 8 ranges, `MPI_File_get_size` never got its new lock,
which is a gap in [the fix for starving](atomic-write-starves.md).
