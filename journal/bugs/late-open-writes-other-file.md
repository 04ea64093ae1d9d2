# A rank opened the name late, and wrote into another file

**How it showed.** With `romio_no_indep_rw` and atomic mode, a file was renamed while it was open. Three ranks wrote into the
file that had taken its name.

**Cause.** With that hint, ranks other than aggregators opened the file by name at their first use.
`MPI_MODE_DELETE_ON_CLOSE` had the same mistake, and deleted whatever had the name.

**Fix.** Every rank opens the file in `MPI_File_open`, and never later. With the hint, a rank that is no aggregator and
cannot see the file keeps that error, and gives it only if it needs the file. The close deletes nothing, and fails, if the
name is another file's.

**Test.** `files.names.no_rank_opens_the_name_late`, `a_rank_that_cannot_see_the_file_fails_only_if_it_must_write` and
`the_close_deletes_no_other_file`.

**Cost.** The hint no longer spares the file server the other ranks' opens.

**Review.** The reproduction passes. Beyond that the reviewer only read the code, and found no use of the name after the open
but for the hidden files and the deletion.
