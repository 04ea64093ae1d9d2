# The small print of the memory sum

[The manual's sum](../docs/memory.md) gives these items in a few rows. R, N and L are as there.

| Each rank | Bound |
|---|---|
| a bit for each slot of the pool and of the send limit | 40 KiB |
| patterns being probed for, and the offers for them | 0.3 KiB for each of at most 2 × (640 + 2 R), and for each thread that waits in a probe |
| the tags of messages that held senders have newly queued, kept as [hints for queries](protocol-fine-points.md#the-cost-of-queries) | 48 bytes for each of at most 4,096 |
| saved positions in a posted queue of over 32 receives, so that a query need not walk it from the start | 64 bytes for about every 32nd receive, and at most for each |
| the data of one offer that came too late for its receive | 64 KiB |
| ids of copies that have been offered | 48 bytes each, at most one for each slot of the send limit |
| each index by tag, context or name, only of queues in which such a search has passed 256 items | 64 bytes for each pending request, and for each message in the pool or copied, so at most a quarter of those two |
| completions of large messages that are yet to be reported through the agents | 1.5 KiB, and at most 0.5 KiB for each channel that has used a connection |
| messages that a matched probe has taken, until their receives begin | 64 bytes for each whose data is still with its sender |
| a spare block, [for a collective that finds the heap full](../docs/collectives.md#when-a-call-is-refused) | 120 KiB, which are not touched otherwise |
| messages for making an intercommunicator, which one thread has received for another | 4 R bytes and the string tag each, and a few for each such call that another rank has begun |
| buffered sends, beside the buffer that the program has attached | 24 bytes for each message in that buffer, and 0.4 KiB more if it has over 64 KiB. Messages for which the buffer has room, but not in one piece, take at most the buffer's size again, and 48 bytes each. With `MPI_BUFFER_AUTOMATIC` every message takes its size and that much, without a limit |
| with `--bulk libfabric`: two of libfabric's endpoints | The provider decides. With libfabric 1.17 we measured 2 MiB in all on `net` and 5 MiB on `tcp;ofi_rxm`, and 40 KiB and two sockets for each peer that has sent or received a large message. Only `ulimit -n` [limits those peers](../docs/rdma.md#starting), and only on these two providers, so an all-to-all of large blocks can take 40 KiB × R, which is 160 MiB in a job of 4,096 ranks |
| with [`--bulk libfabric`](../docs/rdma.md): buffers for reads | 16 × 512 KiB, and 512 KiB more for a buffer that is not contiguous. They are locked. Up to 32 × 512 KiB more hold copies of the pieces that peers are reading, and are locked meanwhile. 48 bytes for each piece that a peer has asked for, which is at most 4 for each pending send |
| a Fortran call on [an array section](../docs/fortran.md#array-sections), until it or its request is done | a datatype of about 60 bytes for each column of the section. In a collective other than a broadcast, for packed data, and for up to 2 KiB in a blocking call, one copy of a section that is read and two of one that is written. One copy of a compiler's temporary that a nonblocking call sends, and of any data of up to 64 KiB that it sends from the stack. That copy includes the gaps of its datatype. Requests that send the same data from the same place share it |
| each window, beside the memory that the program asks for | 34 bytes for each of its ranks, 0.3 KiB for each that waits for this rank's lock, 0.5 KiB for each in a group that it posts to or starts, and 64 bytes for each attached region. An allocated one has a page more for each rank on this machine |

| Each agent | Bound |
|---|---|
| flows | 0.6 KiB for each of N, and 4 bytes for each rank that is closed or busy |
| its ranks' connections | a descriptor and 0.2 KiB for each of at most 53 L, and 0.7 KiB for each of at most 26 L + 128 handshakes |
| counts of data records, for the drain | 0.2 KiB for each link |
| the latest report of each child in a recovery | N / 4 bytes, and 12 for each undrained link, up to 64 KiB |
| recoveries that a frozen machine has yet to confirm | 0.3 KiB for each that ends during the freeze, which the silence limit bounds |
| the log of recoveries, at machine 0 | 0.3 MiB, and 8 bytes for each name in 2,048 fences |
| the history of pools, at machine 0 | 32 KiB |
| a status poll for `sluice status`, while it lasts | 0.2 KiB for each of R, and 0.4 KiB for each of N |

The agent's heap keeps up to 16 MiB of what it has freed, which adds nothing to its peak. The process that forwards the ranks' output keeps 2 KiB
with which to recognise repeated errors.

## An agent's resident size

It counts every ring that the agent has touched. After alltoalls of 8 KiB blocks between two machines
(`bench/growth`), it was:

| L | the agent's own, MiB | shared, MiB | page tables of a rank, MiB |
|---|---|---|---|
| 64 | 12 | 79 | 0.4 |
| 192 | 16 | 279 | 0.5 |
