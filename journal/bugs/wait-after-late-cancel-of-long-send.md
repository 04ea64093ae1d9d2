# A wait after a late cancel of a long send needs the receiver

**How it showed.** It is what remains of [wait-after-cancel-needs-receiver](wait-after-cancel-needs-receiver.md). A
matched probe takes a send, and the sender then cancels it and waits. The wait lasts until `MPI_Mrecv` if the send is
synchronous, or is a standard send of over 64 KiB, or finds the send limit used up. No message is lost.

**Cause.** The cancel must fail, since the receiver has the message's handle. The only data is in the program's buffer.

**Still open.** For the wait to return, one side would have to keep a whole copy of each such message outside the pool
and the send limit, which P5 forbids. For a synchronous send the standard asks for two things that contradict each
other: that the wait returns, and that it does not before `MPI_Mrecv` has begun. We have not built the copy.

**Test.** `e2e.requests.Requests.cancel_long_send_too_late`, which is expected to fail.

**Cost.** None.
