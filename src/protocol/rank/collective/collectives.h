// The collective operations. docs/collectives.md describes their algorithms. To run one:
//
//   Operation operation(team, endpoint, pool);
//   operation.start(allreduce(operation, input, output, sum));
//   ... call operation.advance() whenever the endpoint has made progress, until it is done().
//
// Whatever is passed by reference must outlive the operation. To work in place, pass the same
// view as input and output, or a rank's own block of the Blocks. Arguments that matter only at
// the root may be empty elsewhere.
#pragma once

#include "protocol/rank/collective/memory/blocks.h"
#include "protocol/rank/collective/moving/neighbourhood.h"
#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/reducing/reduction.h"

namespace sluice::collective {

Step barrier(Operation& op);
Step broadcast(Operation& op, View data, int root);

// `uniform` says that all blocks have the same size, which lets ranks forward each other's.
Step gather(Operation& op, View input, const Blocks& output, int root, bool uniform);
Step scatter(Operation& op, const Blocks& input, View output, int root, bool uniform);
Step allgather(Operation& op, View input, const Blocks& output);
// In place if `input` and `output` are the same object.
Step alltoall(Operation& op, const Blocks& input, const Blocks& output);

// The output has a block for each of the neighbourhood's sources, and an alltoall's input has one
// for each of its destinations.
Step neighbour_allgather(Operation& op, const Neighbourhood& neighbourhood, View input,
                         const Blocks& output);
Step neighbour_alltoall(Operation& op, const Neighbourhood& neighbourhood, const Blocks& input,
                        const Blocks& output);

// All reductions combine in the order of canonical_order.h.
Step reduce(Operation& op, View input, View output, Reduction& reduction, int root);
Step allreduce(Operation& op, View input, View output, Reduction& reduction);
// In place if `output` is the start of `input`.
Step reduce_scatter(Operation& op, View input, View output, const Partition& shares,
                    Reduction& reduction);
Step scan(Operation& op, View input, View output, Reduction& reduction);
// Leaves rank 0's output alone.
Step exclusive_scan(Operation& op, View input, View output, Reduction& reduction);

}  // namespace sluice::collective
