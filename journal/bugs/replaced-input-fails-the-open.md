# An open failed because another program replaced the file

**Found by.** A tester who tried to break the fix of [readers-get-two-versions](readers-get-two-versions.md).

**How it showed.** While a file was published by renaming, 100 times a second, 120 of 2,000 opens were refused. On an overlay,
97 gave the ranks different versions.

**Cause.** The program was left to repeat the open. And the first rank looked at its name again only if the ranks could tell
that their files differed.

**Fix.** It also looks if they cannot tell, and the open itself starts again, up to 20 times. None of the 2,000 now fails or is
mixed, on either file system.

**Test.** `files.names.all_get_the_file_that_has_replaced_the_first`.

**Cost.** One `stat` and one allreduce on file systems whose inode numbers are not compared.

**Review.** In the reproduction none of 2,000 opens was refused or mixed. No healthy open failed on an overlay whose file was
still in the lower layer, on ramfs or on FUSE, nor with `MPI_MODE_EXCL` and `MPI_MODE_DELETE_ON_CLOSE`.
