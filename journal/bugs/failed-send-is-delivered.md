# A send that failed for lack of memory was still sent

**How it showed.** Short of address space, `MPI_Issend` returned `MPI_ERR_NO_MEM`, and its message arrived all the same.
A retry made a duplicate.

**Cause.** `std::bad_alloc` could leave the endpoint in the middle of any step, here after the message had been queued.

**Fix.** `Endpoint::prepare` takes the memory for the channel and the id before anything is started, and may fail
without effect. Calls that start two requests prepare both first. Giving a request back and taking slots no longer
allocate. If the endpoint finds no memory anywhere else, as when a packet arrives from a new peer, there is no call to
refuse. The job then ends with "ran out of memory for its messages".

An error's text needs memory too, and a rank that found none for it aborted. It now returns the bare class.

**Test.** `e2e.requests.Requests.calls_without_memory` fails each allocation of several calls in turn, and retries.

**Cost.** One more look at the table of channels for each send and receive.

**Review.** The reproduction and the tests pass. Failing each allocation of a ping-pong between two machines in turn
found [a wait that was still unwound](no-memory-unwinds-a-waiting-send.md), and using up the heap found [an
abort](status-without-memory-aborts.md). By its code, `MPI_Startall` leaves the requests before the refused one started.
