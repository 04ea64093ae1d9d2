# One open gave the ranks two files

**How it showed.** A program wrote "new", renamed it to "good", and wrote "new" again. On a model of NFS clients, the other
machines wrote into "good".

**Cause.** A client trusts what it remembers of a name, and nothing compared the ranks' files.

**Fix.** Before it opens or deletes a file, a rank opens every folder above it, which makes the client check its names. The
ranks then compare inode numbers with the first rank's, and fail with `MPI_ERR_NOT_SAME` before anything is written. They do
so only on file systems whose numbers are known to be the same on all machines, since a false alarm would make the others
unusable. Except on NFS, ranks that only read may have different files, as programs read copies of their input from local
disks.

**Test.** `files.names.a_renamed_file_is_not_taken_for_the_new_one`, `a_renamed_folder_is_not_taken_for_the_new_one` and
`ranks_that_get_different_files_fail`. None uses real NFS.

**Cost.** Each rank opens each folder of the path, which on a network file system is a request to the server, and the open
has one more broadcast. Opening and closing a file for reading took 0.32 ms and not 0.18. The figures are rough: medians of
five runs of 4 ranks as 2 nodes, on ext4 on a busy virtual host.

**Review.** The reproduction passes. Two variants still gave the ranks different files, with success: files with one inode
number on two local file systems, and a file that was replaced while the ranks opened it for reading. Real NFS was not tried.
