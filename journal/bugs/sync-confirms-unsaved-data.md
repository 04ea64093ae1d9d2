# A sync confirmed data that an aggregator had lost

**How it showed.** After a two-phase write, one machine's `fsync` failed. The ranks of the other machine were told that their
data was saved, and half of it was missing.

**Cause.** `MPI_File_sync` synced only the caller's descriptor, but the caller's data was in an aggregator's cache.

**Fix.** If there has been a two-phase write since the last successful sync, the ranks agree on the outcome. Otherwise the
call still waits for nobody, so that a rank can save its own data alone, also after the job has failed.

**Test.** `files.saving.sync_reports_an_aggregators_failure`. `sync_of_a_ranks_own_writes_waits_for_nobody` guards the other
half.

**Cost.** One allreduce, and a wait for the slowest rank. A program that calls the sync on only some ranks after a two-phase
write, which the standard forbids and MPICH allows, now hangs.

**Review.** The reproduction passes. The reviewer read whether the ranks can disagree on the need to wait, also after a
refused or nonblocking call, and found that they cannot.
