# After one rank was refused a start, a large persistent collective hung

**Found by.** A tester who tried to break the fix of [skipped-start-gets-earlier-data](skipped-start-gets-earlier-data.md).

**How it showed.** One rank's `MPI_Startall` was refused. The next runs of a persistent collective should then fail. If it was large, or on an intercommunicator, ranks waited for ever instead.

**Cause.** Such a collective first draws a ticket. The ranks' stamps differed, so the ticket did not arrive, and they waited for the turn of their last one.

**Fix.** The barrier before the draw tells every rank of the mismatch. The run then fails on all of them, and no ticket is issued.

**Test.** The case `skipped-large-start` of `mpi.CollectiveLeftovers`.

**Cost.** None.

**Review.** The reproduction passes. Its random program was run with blocks of up to 280 KB on 3, 6 and 13 ranks, on up to four nodes and once with a pool of 16 KiB. Where only some ranks were refused, 720 runs gave no hang and no wrong data.
Where all were refused alike, none of 720 failed. `mpi.CollectiveLeftovers` passes under TSan.
