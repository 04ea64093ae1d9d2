# Preallocation on NFS put zeroes into the data

**How it showed.** On a model of NFS clients with no `fallocate`, one byte in 4,096 of the other machines' data became zero,
and every call succeeded.

**Cause.** `posix_fallocate` falls back on writing a zero into each block. It trusted a cached size, and its zeroes stayed in
the cache until after the others had written.

**Fix.** We call `fallocate` itself. Where there is none, the first rank takes a lock, which gives it the true size, appends
zeroes from there, and syncs before any rank goes on.

**Test.** `files.saving.preallocation_leaves_no_zeroes_in_a_cache` and `preallocation_trusts_no_old_size`. Neither these nor
the reproduction use real NFS.

**Cost.** Without `fallocate`, the call needs locks and writes every new byte, and holes before the file's end stay
unallocated.

**Review.** The reproduction passes. On a file system with neither `fallocate` nor locks, the call had worked and now failed.
