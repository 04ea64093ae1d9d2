# Records were overwritten after the shared pointer's file was removed

**Found by.** A tester who tried to break the fix of [shared-pointer-splits-unnoticed](shared-pointer-splits-unnoticed.md).

**How it showed.** A rank whose first shared write came after the removal made the hidden file anew, and wrote over the others'
records. Only a sync or the close said so.

**Cause.** A rank cannot tell from the folder whether the hidden file was removed or has not been made yet.

**Fix.** The rank that makes it also sets an extended attribute on the real file. A rank that finds the attribute and no hidden
file fails its call, and writes nothing. Those that have it open go on.

**Still open.** NFS 3 and many FUSE file systems have no extended attributes, and Sluice sets none on a file that is only read.
Nor does it take a lock when it opens such a file, so readers are not protected against [local
locks](local-locks-split-shared-pointer.md) or folders of their own. And a client that keeps the count in its cache across a
lock loses updates. In all these cases the close fails.

**Test.** `files.pointers.a_removed_count_is_not_made_anew`.
`Files.test_a_removed_count_costs_no_record_without_extended_attributes` in `tests/mpi/test_library.py` is expected to fail.

**Cost.** One or two more system calls in a rank's first `_shared` call. A failed job leaves the attribute behind, where it does
no harm. Where ranks share the file but not its folder, as containers may, the second rank to use the pointer alone now gets an
error. Its shared writes would have overlapped, but `MPI_File_get_position_shared` after ordered writes used to work.

**What failed on the way.** Three other places for that one bit were considered, and not built. A lock that is held until the
close would hang programs that lock their whole file. Making the hidden file at every open would leave one beside each file of
every failed job. And [serving the pointer from a rank](../files-of-our-own.md#choices-within-it) wakes that rank for every
datagram while any file is open.

**Review.** Shared writes worked for a user who is not root, after a killed job, beside two other jobs on the same file, on a
file that cannot be read, and on ramfs, which has no extended attributes. One program that used to work now fails, as the cost
above says. Its error spoke only of a removal, and now names the folder too.
