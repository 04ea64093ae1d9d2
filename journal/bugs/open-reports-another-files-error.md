# An open failed because another user was over quota

**Found by.** A tester who tried to break the fix of [new-name-not-synced](new-name-not-synced.md).

**How it showed.** A user created a file in a folder that can be written but not read. The open failed with `MPI_ERR_QUOTA`,
because the write-back of another user's file had failed earlier. The file system was a FUSE one with a write-back cache.

**Cause.** Such a folder cannot be opened to be synced, so the open calls `syncfs`, which reports the error of any file.

**Fix.** Its result is ignored. A failure of the file's own data still shows at the sync or the close.

**Test.** `files.saving.another_files_error_fails_no_open_in_an_unreadable_folder`.

**Cost.** In such a folder, a failure to save the name alone goes unreported.

**Review.** The reproduction and the test pass. The rest was only read. Any failure to open the folder now takes this path, also one for lack of descriptors
or memory, so the cost above applies to those too.
