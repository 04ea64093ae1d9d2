# Sparse exchanges cost what they send

## The problem

A ring that was declared with `MPI_Dist_graph_create` took 28 s on 4,096 ranks, and left 4 MiB in each. It ran an `MPI_Alltoall` of counts and
an `MPI_Alltoallv` of edges. That sent a message for every empty block, and each message made a channel that is never freed.
Empty blocks are sent [for a reason](bugs/alltoallv-empty-block-hangs.md): neither end can tell alone that the other has nothing, or no room.

## Uneven alltoalls

| Option | Why not, or why |
|---|---|
| Each end skips what it has as empty, as the peers do | A receiver that allows for more than comes would hang, and a block that finds no room would be lost in silence. |
| Exchange the counts by Bruck's algorithm first | It is exact, but moves n log n words for each rank. |
| Synchronous sends, wildcard receives and a nonblocking barrier | Every block takes a round trip, and collectives have no wildcards. |
| **Sum up a fingerprint of the blocks that are sent, less those expected** | Chosen. It is one allreduce of 8 bytes. If the sum is not zero, all ranks send every block as before, so each error is still reported where it was. |

It applies from 32 ranks on. Below that all messages are in flight at once, and the allreduce would add half to a dense call: 25 µs to 55 on 8 ranks as
4 nodes. So a sparse call on 8 ranks stays at a quarter of the peers' speed. With 200 ranks a ring takes under 4 messages for each, where it took 199.

## Graphs

The counts alone were quadratic in bytes. Now each edge is routed, with a hop for each bit of its distance, so a rank talks to 2 log n others.
The ends sort what they get by who named it, which keeps the order of parallel edges. On 512 ranks that is 20 messages for each rank, where it was over 512.

With 8,192 ranks as 128 nodes, on 24 cores that were also compiling, the ring took 0.64 s in one run, and a rank's heap kept 86 KiB.

## Dense alltoalls

Bruck's algorithm used to give up once all blocks exceeded 1 MiB, which on 32,768 ranks is at 33 bytes a block. It now takes several passes instead, up to 256 bytes.
Larger blocks are [bundled by machine](alltoall-by-sites.md).
