# Some memory does not follow from the job's size

**Found by.** The developers, who had written it down as an exception to P5.

**How it showed.** `MPI_BUFFER_AUTOMATIC` has no limit. `MPI_Sendrecv_replace` of over 64 KiB, and any `MPI_Isendrecv_replace`, take a temporary as large as their message.
With `--bulk libfabric`, a rank keeps a connection of 40 KiB for every peer of a large message.

**Cause.** None of these is counted against the pool or the send limit. [The memory sum](../../docs/memory.md) lists them apart.

**Still open.** No fix is possible for the first two. The standard defines `MPI_BUFFER_AUTOMATIC` as a buffer that is always large enough, and `MPI_Bsend` may not wait for its receiver.
And a legal program can make [both messages of an `MPI_Sendrecv_replace` exist at once](../mpi-layer.md#the-temporary-of-mpi_sendrecv_replace), with room for only one in its buffers.
Sparing the temporary where both halves are matched would give no bound. No limit on libfabric's connections has been tried; they exist only with `--bulk libfabric`.

**Test.** `make test-figures` measures the last two. `mpi.open_bugs.OpenBugs.sendrecv_replace_takes_no_memory_of_its_messages_size` is expected to fail: a swap of 128 MiB takes 129 MiB more.
