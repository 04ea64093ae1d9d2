# A power cut could take a confirmed file's name

**Found by.** A tester who tried to break the fix of [close-confirms-unsaved-data](close-confirms-unsaved-data.md).

**How it showed.** On a FUSE file system that saves a name only when its folder is synced, a new file was written, synced and
closed, and was gone after a simulated power cut. ext4 kept the name, with and without a journal, but POSIX does not promise
that.

**Cause.** Only the file was synced.

**Fix.** An open with `MPI_MODE_CREATE` syncs the folder that really holds the file, if the file is empty. The first rank does
it there, because any rank may later sync alone, and the folder may by then have another name. A failure of the disk fails the
open. A file system that cannot sync a folder does not.

**Test.** `files.saving.a_new_name_is_saved_before_any_ranks_sync_returns`.

**Cost.** An open that creates a file waits for the disk once. With 4 ranks as 2 nodes it took 2.0 ms and not 0.9,
with [the other new checks](clones-pass-for-one-file.md). Those are medians of five runs, on ext4 on a busy virtual host.

**Review.** The reproduction passes. In a folder that the user can write but not read, the open [reported another file's
error](open-reports-another-files-error.md). It also waits there until the whole file system is synced, which took 1.5 s on a
busy ext4. That is kept, since nothing else saves the name.
