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
