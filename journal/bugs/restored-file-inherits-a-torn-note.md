# On an overlay, a file that was deleted and restored was still refused as torn

**Found by.** An independent tester of the core under load and faults.

**How it showed.** After a death in an atomic write came `rm img; cp backup img`. On ext4 the file could be read, and in a container it could not.

**Cause.** On overlays, ZFS and F2FS a file had no identity, so a note fitted any file of its name. For the same reason a new file could have erased the note of a renamed one, and a copy that of its original.

**Fix.** On ZFS and F2FS, notes go by the inode and the time of birth.

**Still open** on overlays, where the same fix [let half a write be read](copy-up-drops-a-torn-note.md), and on FUSE. The error names the file to remove.

No safe fix is possible there. Take a torn file that has come through an image's layer, which may drop its attributes, and a sound one that `cp` has restored. Each has the old name, a new inode and a new time of birth,
and lies beside the same note. They differ only in their bytes. The dead writer could not record how far it had come, and a backup may hold any bytes, so those do not tell either.
Both must therefore get the same answer, and we refuse both.

An independent tester found another case on FUSE, which [a later fix](copy-mends-its-torn-original-on-fuse.md) caused. After `mv data old; cp -a old data`, writing all of the torn `old` does not mend it until `data` is written too.
That fix takes the file under the old name for the original. We kept it, since without it half a write was read with success.

**Test.** `files.torn.on_zfs_a_note_is_about_the_file_and_not_its_name`. The tests for an overlay and for the renamed file on FUSE, in `tests/launch/restarts/test_torn_files.py`, are expected to fail.

**Cost.** One more `statx` for each open there.
