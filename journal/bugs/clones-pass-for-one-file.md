# Files in two clones of a disk or a container passed for one

**Found by.** A tester who tried to break the fix of [same-inode-two-disks](same-inode-two-disks.md).

**How it showed.** Two nodes each had an overlay of one image, which held the output file. Each copy got half of the data, and
every call succeeded. Machines that were cloned from one disk would do the same.

**Cause.** Clones agree in all that the kernel tells of a file, and on an overlay nothing was compared.

**Fix.** For a file that may be written, the first rank holds a lock on a random byte far beyond the data while the others open
it. If a rank on a local file system does not see that lock, the first rank makes a hidden file. If the rank does not find that
either, the open fails with `MPI_ERR_NOT_SAME`. Either sign alone could fail a healthy open: 9P has locks of its own, and a
container may be given the file without its folder.

**Test.** `files.names.files_on_clones_of_a_disk_differ`. `a_file_whose_locks_are_not_shared_is_still_one_file` and
`an_open_leaves_no_lock_and_minds_none` guard healthy opens. Cloned machines were only modelled.

**Cost.** One `fcntl` on each rank, which on a network file system is a request to the server, and one more allreduce. There is
none for one machine with a known file system. Another program's attempt to lock the whole file fails or waits during that
moment.

**Review.** The two overlays are now refused. Healthy opens worked for a user who is not root, with 4 ranks as 2 nodes, on ext4,
tmpfs, ramfs and an overlay, under the program's own read or write lock of the whole file, and with such a lock taken right
after the open. So did opens in a folder that cannot be written, by three jobs at once, on two FUSE mounts with locks of their
own, and of a file that was bound into each rank's own folder. No real NFS, Lustre or 9P was tried.
