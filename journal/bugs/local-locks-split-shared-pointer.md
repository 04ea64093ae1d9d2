# Locks that hold on one machine only let shared writes overlap

**Found by.** A tester who tried to break the fix of [shared-pointer-splits-unnoticed](shared-pointer-splits-unnoticed.md).

**How it showed.** On such a file system records overwrote each other, and only the close said so.

**Cause.** Nothing else kept two machines from updating the count at once.

**Fix.** The open [finds out](clones-pass-for-one-file.md) whether all ranks see the first one's
lock. If not, a rank also creates a hidden file with `O_EXCL` before it touches the count, and removes it afterwards. A rank
that gets no turn for 10 minutes fails its call, since a name that could not be removed would keep it waiting for ever.

**Test.** `files.pointers.locks_that_are_not_shared_split_no_pointer`.

**Cost.** On such file systems only, each `_shared` call creates and removes a file, and waiters are not served in order.

**Review.** On two FUSE mounts with locks of their own, 4 ranks made 2,000 shared writes. The pointer ended at 2,000 and no
hidden file was left, in 0.9 s. Before the fix it ended at 1,407, in 0.14 s. Many ranks were not tried, nor a holder that dies.
