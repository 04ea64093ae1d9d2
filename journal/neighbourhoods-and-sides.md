# Neighbourhood collectives, and collectives between two groups

Both had to keep the promises of the other collectives: a bounded number of pending transfers, bounded scratch
space, no reliance on buffering, and the same bits in any placement. Speed was not measured for either.

## The order of a rank's edges

**Problem.** A rank of a graph may have thousands of neighbours, or many edges to one of them, and lists them in any
order it likes.

**Options.**
- Start every transfer at once. That cannot deadlock, but the pending transfers then grow with the degree. Not built.
- Keep 64 pending, in the order of the program's lists. Two ranks can then each wait for a transfer that the other
  has not reached. With this order planted, `tests/mpi/neighbourhoods.c` ends in a deadlock.
- Keep 64 pending, in an order that all ranks share: by the distance from source to destination round the
  communicator, and then by the edge's place among parallel edges. Each end works that out alone.

**Choice.** The last. The first unfinished edge in that order has been started at both of its ends, so it finishes.
The order is computed once, when the topology is made.

In a periodic dimension of size 1 or 2, both neighbours are one rank, and matching in the order of the blocks would
swap them. A grid lists its sources with the upper neighbour first, so the algorithm needs no special case.

A rank with no incoming edges never waits, so these collectives take part in the barrier that precedes every 128th
operation. A grid could do without it, since neighbours there wait for each other. We kept one rule for all.

## Intercommunicators

**Problem.** Each group gets what the other one sends. A reduction must give the same bits as on the contributing
group alone, and that group has none of the program's memory in which to hold its own result.

**Options.**
- Give each intercommunicator a hidden local communicator, and chain operations on the two. That takes a second
  context, and a nonblocking collective would have to keep its turn in two queues. Not built.
- Number both groups as one team, and let an operation narrow its team to one side for a while, under the same tag.

**Choice.** The second. The existing broadcast and reduction run unchanged within a side, and the nonblocking and
persistent forms needed no code of their own. A reduction goes 512 KiB at a time through the scratch space of the
side's rank 0. That rank is a bottleneck for long vectors, and the pieces do not overlap; this is the place to look if
a program turns out to depend on their speed.

## Why our tests fail on other libraries

`tests/mpi/intercommunicators.c` and `neighbourhoods.c` pass on Sluice and fail on both MPICH 4.0.2 and Open MPI 4.1.4. That
looked as if the tests and the library shared a misreading of the standard. We made every check print and go on, ran both
programs on 4 ranks of each library, and read MPICH's source for each difference. Open MPI lacks the MPI-4 functions, so those
cases were left out there. In no case is Sluice's answer wrong.

| Case | MPICH | Open MPI | Cause |
|---|---|---|---|
| Nonblocking or persistent broadcast between groups, from a root other than rank 0 | wrong data | nonblocking agrees | Rank 0 of the receiving group gets the data, but MPICH then broadcasts within that group from the rank that has the root's number. The source of 5.0.1 does the same. |
| `Neighbor_alltoall` on parallel edges of a graph | blocks reversed | agrees | The standard defines the call as sends and receives posted in the order of the lists. MPICH posts its receives in reverse, which suits a periodic grid, and assumes that a graph has no parallel edges. |
| All-to-all forms on a periodic grid with dimensions of size 1 and 2 | blocks swapped | blocking forms agree, nonblocking ones swap | MPI-4 says that what is sent downwards arrives from above. MPICH's reversal mixes up two dimensions of size 1, and 4.0.2 leaves it out of the `v` and `w` forms. |
| `Neighbor_alltoallw` on a rank with unequal numbers of incoming and outgoing edges | wrong data | agrees | MPICH's wrapper converts the send counts with the number of incoming edges, and the receive counts with the number of outgoing ones. |
| `Dist_graph_neighbors` with room for more edges than there are | crashes | agrees | MPICH copies as many as there is room for. |
| `Graph_map` on a rank outside the graph | agrees | returns the rank | The standard asks for `MPI_UNDEFINED`. |
| A receive for any tag is pending on the peer communicator of `Intercomm_create` | agrees | hangs | The standard lets the leaders' messages meet the program's. Sluice promises that they do not, so here the test asks for more than the standard does. |
| Calls with bad arguments | other classes, assertions and crashes | other classes | The standard leaves these open. |

So Open MPI's blocking collectives agree with Sluice in every case. We left the tests as they are, since
they hold Sluice to the standard and to its own promises.
