# `nfs:` still failed healthy opens where machines count their inode numbers

**Found by.** A tester who tried to break the fix of [nfs-prefix-refuses-healthy-open](nfs-prefix-refuses-healthy-open.md).

**How it showed.** Two FUSE mounts of one folder had looked up the same two files in different orders. Every open of one of
them with `nfs:` failed with `MPI_ERR_NOT_SAME`, for reading and for writing.

**Cause.** Such a file system gives each new file the next number. So the probe got the same one on both machines, which was
taken for proof that the numbers can be compared.

**Fix.** There are two probes, and the other ranks open them in the opposite order. Two counters cannot agree on both.

**Test.** `files.names.inode_numbers_that_agree_by_chance_prove_nothing`.

**Cost.** One more hidden file and one more allreduce, only in an open that needs a probe.

**Review.** The reproduction passes, and two disks or two overlays are still refused. But the open failed [if only the first probe could be
made](second-probe-refuses-healthy-open.md). No real NFS was tried.
