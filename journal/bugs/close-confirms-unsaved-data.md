# A close confirmed data that never reached the disk

**How it showed.** On a thin device that ran out of room during the write-back, 6 of 16 MiB were lost, and every call
succeeded.

**Cause.** `MPI_File_close` did not sync, though the standard says that it does. Linux also reports a failed write-back only
once, so a second sync succeeded without the data.

**Fix.** The close syncs on every rank, unless the file is read-only or about to be deleted, and any rank's failure fails it
on all. `DiskFile` remembers a failed sync, and fails every later one.

**Test.** `files.saving.close_reports_a_failed_write_back` and `a_failed_write_back_is_not_forgotten`.

**Cost.** A close now lasts until the disk has the data, so a program no longer computes during its write-back. Opening,
writing and closing 256 MiB took 140 ms and not 71. With 4 KiB from each rank it took 3.1 ms and not 0.45. The figures are
rough: medians of five runs of 4 ranks as 2 nodes, on ext4 on a busy virtual host. That disk is fast, and on a slower one the
close takes the unsaved bytes divided by its speed.

**Review.** The reproduction passes. Beyond that the reviewer only read the close's paths, also those after a failed sync or
job, and found no fault.
