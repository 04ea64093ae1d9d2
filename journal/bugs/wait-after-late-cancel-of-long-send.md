# A wait after a late cancel of a long send needs the receiver

**How it showed.** It is what remained of [wait-after-cancel-needs-receiver](wait-after-cancel-needs-receiver.md). A
matched probe took a send, and the sender then cancelled it and waited. The wait lasted until `MPI_Mrecv` if the send
was synchronous, or a standard send of over 64 KiB. No message was lost.

**Cause.** The cancel must fail, since the receiver has the message's handle. The only data was in the program's buffer,
which the receiver was allowed to read at any time.

**Fix.** The receiver notes which messages are claimed and not yet being received (`claims.h`). Its `kCancelAck` says
so, and it will then pull that message in chunks only. So the sender may copy it into the send area, whatever its
length, and complete the send. For a synchronous send the standard asks both that the wait returns, and that it does not
before `MPI_Mrecv` has begun. We let it return, since the message has been matched.

**Still open.** If the copy does not fit under the send limit, the wait lasts until it does, or until `MPI_Mrecv`. No
fix is possible within the promises: the data must be kept somewhere, and a send is to block rather than exceed that
limit.

**Test.** `e2e.requests.Requests.cancel_long_send_too_late`, with messages in the pool and held ones.
`cancel_send_beyond_the_limit_too_late` is expected to fail.

**Cost.** A third value in `kCancelAck`, and 64 bytes for each claimed message whose data is with its sender. A message
whose cancel came too late travels in chunks, and its copy takes room from other sends until it is received.

**Review.** A tester ran 72 jobs of a program that checks every byte, with 59,000 cancels of claimed standard,
synchronous and buffered sends of up to 2.5 MB. It had gaps, truncated receives, full pools and three send limits, over
shared memory, chunks, TCP and two of libfabric's providers, with cuts, resets and pauses. Nothing was lost, repeated or
altered. The tests passed under both sanitizers, 20,000 seeds of the simulator passed, 16 planted bugs were still
caught, and the fuzzers of the endpoint and the paths found nothing in 1.7 and 0.2 million inputs. But a buffered send
was [copied again](buffered-late-cancel-takes-send-limit.md).
