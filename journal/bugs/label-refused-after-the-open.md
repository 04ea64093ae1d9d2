# A shared pointer whose label is refused after the open

**Found by.** A tester who tried to break the fix of [removed-count-overwrites-records](removed-count-overwrites-records.md).

**How it showed.** A job had one input open 150 times on ext4, and 77 of its `MPI_File_read_shared` calls failed with `MPI_ERR_NO_SPACE`. After a `chmod 444` of a file that was
open for writing, every `MPI_File_write_shared` failed with `MPI_ERR_ACCESS`. Both programs work at `1c29f27`.

**Cause.** The open finds that the file can bear an extended attribute, but only the first `_shared` call adds it, and failed if it could not. ext4 has room for about 70.

**Fix.** If the file refuses the attribute, the sign that a count exists goes on the hidden file's folder (`count_witness.h`). It is [the attribute if the folder takes that](widened-lock-hides-the-count.md), and otherwise a read lock on one
byte, which needs no room, keeps nobody waiting, and ends with its process. Lustre and GPFS get no such lock, since their machines may not share a folder's. A rank
looks for all signs before it starts a count, and does so only in the folder that the first rank saw in the open. If no sign can be left, the call fails and moves no data.

**Test.** In `files.pointers`: `many_openings_of_one_file_each_have_a_pointer`, `a_label_that_is_refused_after_the_open_fails_no_call`,
`no_count_is_made_anew_if_its_label_was_refused` and the three cases after it. Lustre is only imitated there.

**Cost.** An open by several ranks takes three more system calls on one rank, and the start of a count about five. A lock on the folder takes a descriptor until the close.
The first `_shared` call fails if the folder has been replaced or made unreadable since the open, or if on Lustre or GPFS both the file and the folder refuse the attribute.
Where the folder is unreadable at the open, or on another file system than the file, the open makes the hidden file.

**What failed on the way.** The first fix started the count with no sign at all. If the hidden file was then removed, a rank that came late started a second count, and two accesses
got one place. Making the hidden file in every open would close this too, but every killed job would leave one beside each of its files.

**Review.** Of the first fix only. The reproduction passes, and so do the two tests under TSan. The test of a removal failed at its last check, for the overwritten record. Four ranks on two nodes raced to append
in each of 150 openings on ext4: no record was lost and no label was left. With the hidden files removed halfway, every opening that lacked a record gave an error, 77 of them in the close.

A reviewer of the second fix reran the reproduction, and the new tests under ASan. All pass. With a real `chmod 444` and the hidden file removed, the late rank's write failed and the record stayed.
With a stranger's lock on the folder as well, it [did not](folder-lock-hides-the-count.md). No real Lustre or GPFS was tried.
