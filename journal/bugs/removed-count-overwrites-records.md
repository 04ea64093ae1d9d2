# Records were overwritten after the shared pointer's file was removed

**Found by.** A tester who tried to break the fix of [shared-pointer-splits-unnoticed](shared-pointer-splits-unnoticed.md).

**How it showed.** A rank whose first shared write came after the removal made the hidden file anew, and wrote over the others'
records. Only a sync or the close said so. Readers got records twice in the same way, and also where the machines shared no locks or folder. A client that
kept the count in its cache across a lock lost updates.

**Cause.** A rank cannot tell from the folder whether the hidden file was removed or has not been made yet.

**Fix.** A count is started once. The rank that finds the hidden file empty must add an extended attribute to the real file, under the lock,
and fails its call if that is there already. Each opening has an attribute of its own. Where there can be none, or a cache might hide it, the first rank makes the hidden file
in the open, and nobody makes it later. So it does if the ranks may have different files. Ranks that have the hidden file open go on after a removal.

The open now also looks for [local locks](local-locks-split-shared-pointer.md) if the file is only read. And on a file system of a kind that we do not know,
a rank drops the hidden file from its cache before it reads the count, and syncs it before it unlocks.

**Test.** In `files.pointers`: `a_removed_count_is_not_made_anew`, the cases that begin with `no_count_is_made_anew` and `readers`,
`a_client_that_caches_in_spite_of_locks_loses_no_record` and `an_unused_count_is_not_left_behind`. On two real FUSE mounts of one folder, each with
its own page cache and locks, 4 ranks kept 601 of 1,200 records before the fix, and all after it.

**Cost.** On NFS, FUSE and overlays, and for a file that the user may not change, each open by several ranks creates an empty file if the folder allows, and takes
one more allreduce. A job that is killed leaves that file behind. Elsewhere an open takes three more system calls on one rank, and the first `_shared` call changes the file's `ctime`, even
for a reader. An open for reading across machines holds a lock for a moment. On unknown kinds of file system each `_shared` call takes a sync.
Where ranks share the file but not its folder, as containers may, a rank that uses the pointer alone can get an
error. Its shared writes would have overlapped, but `MPI_File_get_position_shared` after ordered writes used to work.

**What failed on the way.** The first fix had only the attribute, under one name, and only for writers. Three other ways were considered, and not built. A lock that is held until the
close would hang programs that lock their whole file. Opening the hidden file on all ranks and then unlinking it fails on NFS, and doubles the descriptors.
And [serving the pointer from a rank](../files-of-our-own.md#choices-within-it) keeps a receive from any source posted for as long as any file is open, which
every sender with a backlog would be asked about. A FUSE server that ignores a sync, or caches by itself, is beyond any call of ours. It loses the program's own writes too, and the close still reports the overlap.

**Review.** With the first fix, shared writes worked for a user who is not root, after a killed job, beside two other jobs on the same file, on a
file that cannot be read, and on ramfs, which has no extended attributes. One program that used to work now fails, as the cost
above says. Its error spoke only of a removal, and now names the folder too.

Another reviewer of the second fix unlinked and renamed the open file, let children exit, and wrote to `/dev/null` and with `nfs:`. All that worked and left no hidden file, and the
earlier reproductions pass. Many openings of one file, or a `chmod`, [failed sound programs](label-refused-after-the-open.md). No real NFS or FUSE was tried.
