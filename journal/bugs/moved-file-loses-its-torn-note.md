# On some file systems, half an atomic write can be read after a rename

**Found by.** The author of [the fix](earlier-opening-reads-a-torn-write.md) from which it is left over, and its tester.

**How it showed.** A torn file without extended attributes was moved to another folder, and was then read with success.

**Cause.** Nothing of ours goes with such a file. On Ceph, FUSE and other unknown kinds, any rename lost the note.

**Fixed** on the unknown kinds, if they have attributes and keep their inode numbers. An attribute names one opening's notes, and counts only under the inode number that its writer saw, so a copy by `cp -a` neither inherits nor mends them.
That costs one `flistxattr` in each open there, and an attribute for as long as the file is in atomic mode.

**Still open** without attributes. And on overlays and the unknown kinds, writing a new file under the old name erases the note. So does writing [a copy that FUSE has given the same inode number](copy-mends-its-torn-original-on-fuse.md), once the original has been renamed.

**The attempts that failed.** Without attributes, only a file's data, owner, times and mode go with it. The data and the owner are the user's, and every write resets the times.
So we built a mark from the mode: atomic mode set the sticky bit until the close, and a read was refused if the file had that bit and no notes in sight. The moved torn file was then refused.
But one bit cannot say which bytes are torn, so it was still refused after being written whole. And the sound file of a job that was interrupted between two writes was refused once it had been moved, as was its copy by `cp -p`.
Setting the bit only around each write would need a count of all writers on all machines, and only the file's owner may set it. We did not keep it.

For a new file under the old name, a note must say which file it is about. Times of birth were tried for that on overlays, and [lost notes](copy-up-drops-a-torn-note.md).
Signposts to a whole folder were tried on the unknown kinds, and [got sound files refused](sound-file-inherits-anothers-torn-note.md).

**Test.** `files.torn.on_fuse_a_note_follows_its_file_but_not_a_copy`, where a local disk stands in for FUSE. `test_no_half_write_is_read_in_another_folder_without_attributes`, in `tests/launch/restarts/test_torn_files.py`, is expected to fail.
