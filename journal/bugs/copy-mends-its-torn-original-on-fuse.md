# On FUSE, writing a copy made by `cp -a` erases its torn original's note

**Found by.** An independent tester of [the fix that caused it](moved-file-loses-its-torn-note.md).

**How it showed.** On mergerfs, a torn file was copied with its attributes, the file system was mounted again, and a job wrote the copy. Half a write was then read from the original with success, in 3 of 3 trials.
And after about 30 killed jobs on one file, a rename lost its next note.

**Cause.** An attribute that leads to notes counts only under the inode number that its writer saw. But libfuse numbers files in the order of their first lookup, so the copy had the original's number, and mended its notes.
And each killed opening left its attribute, until the file had no room for another.

**Fix.** While another file with the same attribute lies under the notes' own name, a write does not mend them (`NoteFolders::may_mend`). They still refuse reads, since either file may be the copy.
If an attribute cannot be set, those that lead to no note give way, the oldest first.

A second tester found that this missed names of over 200 bytes, which the notes' folder cuts short. The file is now looked for by that short form.

**Test.** `files.torn.on_fuse_a_copy_with_the_same_inode_number_mends_nothing`, `files.torn.on_fuse_such_a_copy_mends_nothing_under_a_long_name` and `files.torn.on_fuse_the_attributes_of_killed_jobs_give_way`.

**Cost.** Such a copy's torn bytes stay unreadable in that mount even if they are written again, until the original is mended or deleted, or the hidden file that the error names is removed.
So do those of a renamed original, while its copy by `cp -a` has the old name: each file then has the same attribute, and the one that is written has its number, just as in the trigger.
Both are cases of [a known bug](restored-file-inherits-a-torn-note.md). If the original has been renamed as well, the copy can still mend its note, which is listed with [the other limits of these notes](moved-file-loses-its-torn-note.md).
