# Preallocation failed on a file system with no locks

**Found by.** A tester who tried to break the fix of [preallocate-on-nfs-zeroes-data](preallocate-on-nfs-zeroes-data.md).

**How it showed.** With neither `fallocate` nor locks, as on an older Lustre that is mounted without `flock`,
`MPI_File_preallocate` failed. It had worked before that fix. A filter of system calls stood in for the file system.

**Cause.** The fallback insisted on the lock that refreshes a client's cached size.

**Fix.** Except on NFS, it goes on without the lock if the file system says that it has none (`ENOSYS`).

**Test.** `files.saving.preallocation_needs_locks_only_on_nfs`.

**Cost.** None.

**Review.** The reproduction passes. Preallocation still failed if the file system refused the lock with `EOPNOTSUPP`.
