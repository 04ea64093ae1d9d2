# A cancel that came too late altered a buffered send

**How it showed.** After `MPI_Ibsend`, a cancel that crossed a matched probe, and `MPI_Request_free`, the receiver got
what the program wrote into its array later.

**Cause.** The cancel dropped the message's only copy, and pointed the send at the program's array.

**Fix.** A request that takes its copy's place leaves the data in that copy until the outcome is known. The program's
array is never read again.

**Test.** `e2e.requests.Requests.cancel_too_late_and_free`, with copies in the send area and in the attached buffer.

**Cost.** A cancelled send's copy stays for one more round trip.

**Review.** The reproduction and the tests pass. The code was read for other ways to the same end, and none was found.
No variant was run.
