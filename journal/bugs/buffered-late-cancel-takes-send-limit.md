# A late cancel of a long buffered send used up the send limit

**Found by.** A tester who tried to break the fix of
[wait-after-late-cancel-of-long-send](wait-after-late-cancel-of-long-send.md).

**How it showed.** Matched probes took an `MPI_Ibsend` of 12 MB and an `MPI_Isend` of 6 MB, and both were cancelled. The
wait for the second lasted until `MPI_Mrecv`, though it fits under the limit of 16 MiB.

**Cause.** The first was copied from the attached buffer into the send area, though its wait needed no copy.

**Fix.** A long buffered send stays in the attached buffer.

**Test.** `e2e.requests.Requests.cancel_too_late_beside_a_buffered_send`.

**Cost.** None.

**Review.** A tester read the change, and reran the reproduction and the tests of requests, which pass. No other variant
was tried.
