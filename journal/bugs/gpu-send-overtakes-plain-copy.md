# A send after a plain `cudaMemcpy` could carry the buffer's old data

**Found by.** A review of the GPU code against NVIDIA's "API synchronization behavior". It says that a plain copy from pageable memory
returns once the data is staged, and that a copy within the device and a memset do not wait at all.

**How it showed.** We taught the stand-in to put such work off until its stream is waited for. Then a send carried the old bytes, and a
receive was overwritten by an earlier copy or memset, with no error. An H200 whose default stream was kept busy did the same: 72 of the test's 108 sends and
receives after a memset or a copy within the device were wrong. Persistent requests also failed after copies from the host.

**Cause.** We copied on a nonblocking stream, which is not ordered with the default stream. The manual told users to wait for their copies,
but they take these calls for synchronous.

**Fix.** A call that is handed a buffer on a GPU first waits for that GPU's default streams (`src/mpi/gpu/handover.h`). Every buffer passes
through `Datatype::buffer()`, which does so on the caller's thread and outside the rank's lock. `MPI_Start` does it again. To wait, we copy one
byte of the buffer on a blocking stream of our own, which CUDA orders behind the legacy stream, and then wait for the per-thread stream too.

Our first fix recorded an event on that stream instead. It passed on the stand-in, which shared our guess that an event counts as work. On the
H200 it left all 72 wrong. With the copy of one byte, every send, receive and persistent request of the test was right there, in one run of each on one node.

These were turned down on paper:

| Option | Why not |
|---|---|
| `CU_POINTER_ATTRIBUTE_SYNC_MEMOPS`, as UCX does | We first see a buffer after its first copy has been made. Memory from CUDA's virtual memory calls also refuses it (UCX's issue 9895). |
| Copying on a blocking stream | A message would also wait for kernels that were launched after its call, on the progress thread and with the rank's lock held. It misses the per-thread stream. |
| Waiting for the legacy stream itself | That is forbidden while a blocking stream is captured. |

**Test.** `gpu.Streams`: sends, receives, collectives and persistent requests, after four kinds of write, in three kinds of memory.

**Cost.** A copy of one byte and about ten more calls of the driver for each buffer on a GPU, not timed, and 64 KiB of pinned memory. `MPI_Isend` and `MPI_Irecv` on such a buffer now wait for earlier
kernels on the default stream, so a program that overlapped those with messages loses that. A kernel there that waits for the message
never ends. Both need a stream of their own.
