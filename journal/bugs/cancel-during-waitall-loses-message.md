# A send that was cancelled during MPI_Waitall was lost

**How it showed.** One thread cancelled a send while another was in `MPI_Waitall`. The send was reported as not
cancelled, and never arrived. Its request was used again while the endpoint still had it.

**Cause.** A cancel can make a send that is done pending again. The wait looked at each request only until it was done
once. The same could happen after the wait, in `MPI_Testall` too, while a generalized or file request ran its callback
without the lock.

**Fix.** The wait ends with a look at all requests under one hold of the lock, and then marks them, so that a later
cancel does nothing. The calls that complete any or some requests report each one without releasing the lock.

**Test.** `e2e.requests.Requests.cancel_during_waitall`. `e2e.requests.RandomRequests` has threads start, cancel, free,
test and wait for the same requests by every means, against a full pool and blocked paths. On the old code all of its
six seeds failed within a second, by lost messages, by cancels of the wrong request, or by a failed check.

**Cost.** Up to two more passes over the requests of an `MPI_Waitall` or `MPI_Testall`.

**Review.** The reproduction and the tests pass. The code was read for other ways to the same end, and none was found.
No variant was run.
