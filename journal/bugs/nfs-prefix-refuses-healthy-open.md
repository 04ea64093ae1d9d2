# `nfs:` made healthy opens fail

**Found by.** A tester who tried to break the fix of [same-inode-two-disks](same-inode-two-disks.md).

**How it showed.** With `nfs:` or `ROMIO_FSTYPE_FORCE`, an open failed with `MPI_ERR_NOT_SAME` for one file on two FUSE mounts,
and for copies of an input on local disks. Both had worked before inode numbers were compared.

**Cause.** The prefix asks for NFS's locks. It was also taken to mean that the file system has NFS's inode numbers.

**Fix.** Only the kernel says which file system it is. If `nfs:` names an unknown one and the numbers differ, the open fails
only if a new hidden file has the same number on both ranks, which shows that they can be compared.

**Test.** `files.names.the_nfs_prefix_says_nothing_about_inode_numbers`.

**Cost.** A hidden file for a moment, only where the numbers differ.

**Review.** The reproduction passes, but only since its two mounts had seen different numbers of files. If they had seen the
same files in another order, [the open still failed](probe-numbers-agree-by-chance.md).
