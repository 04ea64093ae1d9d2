# MPI_Finalize dropped messages whose receives were freed

**How it showed.** After `MPI_Irecv`, `MPI_Request_free` and `MPI_Finalize`, about half of 200 messages were missing
from their buffers.

**Cause.** `MPI_Finalize` waited only for the agents' barrier, which overtakes data that is in flight or in a backlog.

**Fix.** Before a rank joins that barrier, it sends `kLastFlush` behind its messages to each rank that it has sent any.
That rank answers when it is in `MPI_Finalize` too, has fetched all that it has matched, and has searched the backlog
for its other receives. See `src/protocol/rank/channel/flush.h`. Waiting for the freed receives themselves would have
been simpler, but would hang a program that leaves one unmatched.

**Test.** `e2e.requests.Requests.finalize_completes_freed_receives` has either side late, wildcards, long messages, full
pools, and messages and receives that match nothing.

**Cost.** Two new kinds of packet, and in `MPI_Finalize` one round trip for each pair of ranks that have exchanged
point-to-point messages. These run side by side.

**Review.** The reproduction and the tests pass. 208 jobs with random freed sends of three modes, freed receives with
both wildcards, and unmatched ones lost nothing and did not hang. They had 2 to 24 ranks, pools from 16 KiB and each
kind of recovery, and some a link of 200 Mbit/s or libfabric. A deadlock with a rank in `MPI_Finalize` is still
announced, and a wait of 14 s there is not taken for one.
