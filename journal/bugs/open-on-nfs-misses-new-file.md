# An open missed the file that it had just created

**How it showed.** On a model of NFS clients, `MPI_File_open` with `MPI_MODE_CREATE` failed with `MPI_ERR_NO_SUCH_FILE` if a
rank had looked for the file shortly before.

**Cause.** Only the first rank creates the file, and the other clients remembered that there was no such name.

**Fix.** Each rank opens the folder first. See [open-on-nfs-gives-two-files](open-on-nfs-gives-two-files.md).

**Test.** `files.names.a_name_that_was_missing_is_looked_up_again`.

**Cost.** None beyond that entry's.

**Review.** The reproduction passes. Beyond that the reviewer only read the code. Real NFS was not tried.
