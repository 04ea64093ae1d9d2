# A wait after a late cancel of a long send needs the receiver

**Found by.** The developers, who recorded it as the rest of a bug that they had fixed (47bb86df).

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
fix is possible within the promises. Once the wait has returned, the program may overwrite its buffer, and `MPI_Mrecv` must still get the data. So a copy must exist by then.

| Where the copy could be | Why not |
|---|---|
| At the sender, on the heap, in a file or in the pages of a forked child | Each is an unacknowledged copy, and a send is to block rather than exceed the limit on those. A program can have any number of such sends. |
| At the receiver | Its pool is fixed, and may be smaller than the message. The buffer of `MPI_Mrecv` is not known yet. |
| Nowhere, because the cancel succeeds | The receiver has the handle, so `MPI_Mrecv` would have to fail in a correct program. |
| Nowhere, because the probe waits until a copy fits | A matched probe would never see a message that is longer than both limits. |

The standard wants this wait to return, and the promise on memory wants it to block. We keep the promise, since a wait loses nothing.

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
