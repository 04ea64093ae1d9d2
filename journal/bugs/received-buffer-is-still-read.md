# A sender's library read a buffer after its message had been received

**Found by.** An independent tester of messages.

**How it showed.** A program freed the requests of its sends, and unmapped each buffer when the collector had answered. The sender died of SIGSEGV.

**Cause.** A receive could complete while an earlier request for its message was still to be served, and the program's answer passed the release.
The tester saw that with a fetch whose data had been dropped, when the receive then pulled the message on a connection.

**The same mistake elsewhere.** The simulator now closes the pages of a send's buffer when its message has been received. That failed 73 of 12,000 seeds:
31 read the buffer, and in 42 an RDMA read that had been given up was still running. By reading, a second fetch and a truncated receive had the flaw too.

The check was at first too strict in 2 of 100,000 seeds, whose sender was frozen inside the call that starts the send. The buffer is not the program's until that returns.

**Fix.** A receive with such an open request ends with a chunk, which is empty if no data is missing. The sender lets go of the buffer as it sends its last chunk.
Fetches are numbered, so that a message that is fetched again after a drop needs no further round trip.

**Other options.** The tester proposed that the sender serves no fetch of a message that a connection has begun to pull, and that the collector does not ask twice.
That is a rule for each pair of paths, and would have missed RDMA and truncation.

**Cost.** One round trip, for a receive that was truncated while it was being fetched, or that used a connection after a drop or a failed read.

**Tests.** The simulator, with the planted bugs `receive_ends_under_a_fetch` and `receive_ends_under_a_read`. `CollectorWithAStalledSender.AReceiveThatNeedsNoDataOutlastsTheFetchOfIt`.
