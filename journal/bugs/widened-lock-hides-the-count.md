# A stranger's widened lock on the folder hides the sign of a shared pointer's count

**Found by.** A tester who tried to break the fix of [folder-lock-hides-the-count](folder-lock-hides-the-count.md).

**How it showed.** A process held a read lock on the first bytes of a folder. A file there became read-only after its open. After the first `MPI_File_write_shared` the process locked the whole folder, and the hidden
file was removed. Another rank's write then succeeded, on top of the first record. Only the close failed.

**Cause.** The sign was a lock on one byte of the folder, and the kernel tells of only the first lock that it lists for a byte. It lists a new lock beside its owner's older ones, and so before ours.

**Fix.** The folder now gets a label, and the lock only if it refuses that. A late rank that can leave no label either, and meets a stranger's lock, fails. One that can leave a label
first looks for the sign in `/proc/locks`, where every lock has a line.

**Test.** `files.pointers.no_count_is_made_anew_behind_a_widened_lock`, and `nor_if_the_folder_refused_its_label_too` beside it.

**Cost.** A job that is killed leaves such a label on the folder, where a lock ended with its process. Where a stranger has locked the whole folder and `/proc/locks` cannot be read, a first `_shared` call fails.

**What failed on the way.** The labels alone left the lock hidden if both refused the first rank and one took the late rank's. Failing whenever a stranger's lock is seen would let any
reader of a folder fail healthy jobs. `/proc/locks` is no snapshot: a reading skips the line at a page's end if an earlier lock goes just then. So it is read eight times, and the sign would have to be skipped in each.

**Review.** Of the labels: the reproduction passes. Four ranks on two machines wrote at the shared pointers of 120 files that had become read-only, so that their folder ran out of room after 73 labels and the rest needed locks. No call failed,
each file had its full length, and the closes left no label and no hidden file. Lustre and GPFS were not tried.
Of `/proc/locks`: the second test also passed with each rank in a PID namespace of its own, with no `/proc`, and 111 times of 111 while another process kept dropping and retaking some of its 3,000 locks.
