# The shared pointer split, and nobody noticed

**How it showed.** With locks that hold on one machine only, or with the hidden file removed, up to half of the records were
overwritten, and every call succeeded.

**Cause.** Nothing compared the hidden count with what the ranks had added to it.

**Fix.** Places that do not overlap cannot all end before the sum of their lengths. The close and every collective call on
the pointer check that, from the ranks' own memory, and fail with `MPI_ERR_IO`. A sync need not wait for the others, so each
rank also keeps its share in the hidden file. The sync compares those with the count, and fails if another file has taken the
hidden one's name. This reports the overlap and does not prevent it: the overwritten records must be written again. Later
fixes prevent it, [with local locks](local-locks-split-shared-pointer.md) and [after a removal](removed-count-overwrites-records.md).

**Test.** `files.pointers.a_replaced_count_is_noticed` and `a_lost_update_of_the_count_is_noticed`.

**Cost.** A second short write for each `_shared` call, and one more allreduce at the close.

**Review.** The reproduction passes. The reviewer looked for false alarms. In 12 jobs of 5 ranks, two threads on each appended
records while a third made ordered writes, seeks and syncs, and writes failed at random. None of a million confirmed records
was lost, and no split was reported.
