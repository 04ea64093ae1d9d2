# Two names of one file gave two shared pointers

**How it showed.** With one rank opening the file through a link, `MPI_File_write_shared` kept 100 of 200 records.

**Cause.** Each rank made the hidden file's name from its own name of the file.

**Fix.** The first rank broadcasts its path, with symbolic links resolved unless that leads to a folder that cannot be
written. A rank on which this path is the open file uses it. One that has the file system mounted elsewhere uses its own
folder, with the first rank's file name. If that is a different folder after all, [the split is an
error](shared-pointer-splits-unnoticed.md).

**Test.** `files.pointers.links_lead_to_one_shared_pointer`.

**Cost.** A broadcast of 4 KiB and a `stat` at each open.

**Review.** The reproduction passes. Beyond that the reviewer only read the code, and found no fault.
