# Another user could hang a job by locking its hidden file

**How it showed.** Another user took a read lock on the shared pointer's file, and `MPI_File_write_shared` waited for ever,
though the real file was private.

**Cause.** The hidden file had mode 666 less the umask.

**Fix.** Hidden files have mode 600, and are never opened through a symbolic link. Their names are random, so nobody can make
one first.

**Test.** `files.pointers.no_other_user_can_open_a_hidden_file`.

**Cost.** None.

**Review.** The reproduction passes. Beyond that the reviewer only read the code, and found no fault.
