# A wait for `MPI_Buffer_iflush` hides a deadlock

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A deadlock in which a rank stands in MPI_Wait for an MPI_Buffer_iflush is never announced, and --on-deadlock abort does not end the job.

What happens: every rank is in a blocking call with nothing in flight, and the job hangs without a word (every run). The waiting rank
also uses about 2% of a core. With MPI_Buffer_flush in its place (the control) the notice comes after 5 s. A small fault: no data is wrong.

**Promise.** The manual (the notice once every rank has been blocked for 5 s) and (a rank that waits for long uses under 1% of a core).

**Cause.** The flush is a generalized request that must be polled (PendingFlush in mpi/point_to_point/attached_buffers.cpp).
RequestList::poll_until (completion.cpp) naps for 1 ms between tests, outside the runtime, so the rank looks as if it were running.

**A fix to try.** Let the wait ask have_left() under the lock, as MPI_Buffer_flush does, or show the nap as a wait (NappingWait, as windows do).

**Test.** Expected to fail: `tests/reproductions/wait-for-a-buffer-flush-hides-a-deadlock`, in `make test-open-bugs`.
