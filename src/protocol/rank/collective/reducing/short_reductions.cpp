#include "protocol/rank/collective/reducing/short_reductions.h"

#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/canonical_order.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

// The partial results of a range of ranks, in memory with room for those of the range to come.
struct Partials {
  RankRange ranks;
  std::byte* values;
  std::size_t value_bytes;
};

std::size_t bytes_of(const Operation& op, RankRange ranks, std::size_t value_bytes) {
  return count_partials(ranks, op.size()) * value_bytes;
}

View view_of(const Operation& op, const Partials& partials) {
  return {partials.values, bytes_of(op, partials.ranks, partials.value_bytes)};
}

// Widens `own` by the partial results of the neighbours, which are sent ours if they are peers.
Step merge_with(Operation& op, const Branches& neighbours, bool peers, Partials& own,
                Reduction& reduction) {
  Branches sources;
  sources.push_back({op.self(), own.ranks});
  for (const Branch& neighbour : neighbours) sources.push_back(neighbour);
  std::ranges::sort(sources, {}, [](const Branch& source) { return source.ranks.first; });
  std::size_t total = 0;
  for (const Branch& source : sources) total += bytes_of(op, source.ranks, own.value_bytes);

  const Scratch arrivals(op.pool(), total);
  Transfers transfers(op, 2 * neighbours.size());
  if (peers) {
    for (const Branch& peer : neighbours) transfers.send(peer.rank, view_of(op, own));
  }
  std::byte* next = arrivals.data();
  for (const Branch& source : sources) {
    const View place(next, bytes_of(op, source.ranks, own.value_bytes));
    next += place.bytes();
    if (source.rank == op.self()) {
      place.write(own.values);
      continue;
    }
    transfers.receive(source.rank, place);
  }
  co_await transfers.finish();

  PartialMerger merger(reduction, own.value_bytes, op.size());
  next = arrivals.data();
  for (const Branch& source : sources) {
    merger.add(source.ranks, next);
    next += bytes_of(op, source.ranks, own.value_bytes);
  }
  merger.write_result(own.values);
  own.ranks = {sources.begin()->ranks.first, (sources.end() - 1)->ranks.end};
}

// Leaves the result in the output of each rank that has no parent. Subtrees follow the machines,
// not the canonical order, so they pass up their partial results.
Step reduce_up(Operation& op, const Tree& tree, View input, View output, Reduction& reduction) {
  const Scratch values(op.pool(), bytes_of(op, tree.ranks, input.bytes()));
  Partials own{{op.self(), op.self() + 1}, values.data(), input.bytes()};
  input.read(own.values);
  if (tree.children.size() > 0) co_await merge_with(op, tree.children, false, own, reduction);
  if (tree.peers.size() > 0) co_await merge_with(op, tree.peers, true, own, reduction);
  if (tree.parent == kNobody) {
    output.write(own.values);
    co_return;
  }
  Transfers transfers(op, 1);
  transfers.send(tree.parent, view_of(op, own));
  co_await transfers.finish();
}

Step allreduce_by_tree(Operation& op, View input, View output, Reduction& reduction) {
  const Tree tree(op.team());
  co_await reduce_up(op, tree, input, output, reduction);
  co_await spread(op, output, tree.parent, tree.children);
}

// In each round the two halves of a block swap their values, and every rank combines them. If the
// upper half is short of ranks, each of them serves several of the lower.
Step allreduce_by_doubling(Operation& op, View input, View output, Reduction& reduction) {
  const std::size_t bytes = input.bytes();
  const Scratch scratch(op.pool(), 2 * bytes);
  std::byte* const own = scratch.data();
  std::byte* const other = own + bytes;
  input.read(own);
  Transfers transfers(op, op.size());
  for (int half = 1; half < op.size(); half *= 2) {
    const int lower = op.self() & -(2 * half);
    const int upper = lower + half;
    const int upper_ranks = std::min(half, op.size() - upper);
    if (upper_ranks <= 0) continue;
    const int index = op.self() & (half - 1);
    const bool is_lower = op.self() < upper;
    if (is_lower) {
      if (index < upper_ranks) transfers.send(upper + index, {own, bytes});
      transfers.receive(upper + index % upper_ranks, {other, bytes});
    } else {
      for (int peer = lower + index; peer < upper; peer += upper_ranks) {
        transfers.send(peer, {own, bytes});
      }
      transfers.receive(lower + index, {other, bytes});
    }
    co_await transfers.finish();
    reduction.combine(is_lower ? own : other, is_lower ? other : own, own, bytes);
  }
  output.write(own);
}

}  // namespace

Step reduce_short(Operation& op, View input, View output, Reduction& reduction, int root) {
  const Tree tree(op.team(), root);
  co_await reduce_up(op, tree, input, output, reduction);
}

Step allreduce_short(Operation& op, View input, View output, Reduction& reduction) {
  if (op.team().sites() == 1 && op.size() <= op.tuning().doubling_ranks) {
    return allreduce_by_doubling(op, input, output, reduction);
  }
  return allreduce_by_tree(op, input, output, reduction);
}

}  // namespace sluice::collective
