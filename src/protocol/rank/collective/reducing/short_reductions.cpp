#include "protocol/rank/collective/reducing/short_reductions.h"

#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/canonical_order.h"
#include "protocol/rank/collective/transfers.h"
#include "base/x.h"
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

// Widens `own` by the partial results of the neighbours, and sends ours to the `listeners`.
Step merge_with(Operation& op, const Branches& neighbours, const Branches& listeners, Partials& own,
                Reduction& reduction) {
  Branches sources;
  sources.push_back({op.self(), own.ranks});
  for (const Branch& neighbour : neighbours) sources.push_back(neighbour);
  std::ranges::sort(sources, {}, [](const Branch& source) { return source.ranks.first; });
  std::size_t total = 0;
  for (const Branch& source : sources) total += bytes_of(op, source.ranks, own.value_bytes);

  const Scratch arrivals(op.pool(), total);
  Transfers transfers(op, neighbours.size() + listeners.size());
  for (const Branch& listener : listeners) transfers.send(listener.rank, view_of(op, own));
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
  if (tree.children.size() > 0) co_await merge_with(op, tree.children, {}, own, reduction);
  if (tree.peers.size() > 0) co_await merge_with(op, tree.peers, tree.peers, own, reduction);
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

// The sites stand in rows of kMostPeers, and their first ranks tell one another: first within each
// row, and then within each column. So the data crosses the network twice, where a tree needs three
// crossings. If the last row is short, each of its sites serves several columns.
Step allreduce_by_grid(Operation& op, View input, View output, Reduction& reduction) {
  const Team& team = op.team();
  const int self = team.own_site();
  const auto first_in_row = [](int site) { return site - site % kMostPeers; };
  const auto end_of_row = [&](int site) {
    return std::min(first_in_row(site) + kMostPeers, team.sites());
  };
  const auto ranks_of_row = [&](int site) {
    return RankRange{team.site(first_in_row(site)).first, team.site(end_of_row(site) - 1).end};
  };
  const auto serves = [&](int site, int other) {
    return other % kMostPeers % (end_of_row(site) - first_in_row(site)) == site % kMostPeers;
  };

  const Tree tree = Tree::of_site(team);
  if (tree.parent != kNobody) {
    co_await reduce_up(op, tree, input, output, reduction);
    co_await spread(op, output, tree.parent, tree.children);
    co_return;
  }
  Branches row;
  Branches column;
  Branches listeners;
  for (int site = 0; site < team.sites(); ++site) {
    const int leader = team.site(site).first;
    if (first_in_row(site) == first_in_row(self)) {
      if (site != self) row.push_back({leader, team.site(site)});
      continue;
    }
    if (serves(site, self)) column.push_back({leader, ranks_of_row(site)});
    if (serves(self, site)) listeners.push_back({leader, {}});
  }
  const Scratch values(op.pool(), std::max(bytes_of(op, tree.ranks, input.bytes()),
                                           bytes_of(op, ranks_of_row(self), input.bytes())));
  Partials own{{op.self(), op.self() + 1}, values.data(), input.bytes()};
  input.read(own.values);
  if (tree.children.size() > 0) co_await merge_with(op, tree.children, {}, own, reduction);
  if (row.size() > 0) co_await merge_with(op, row, row, own, reduction);
  co_await merge_with(op, column, listeners, own, reduction);
  output.write(own.values);
  co_await spread(op, output, kNobody, tree.children);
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
  if (XV(RD,0)==2 && op.team().sites()==op.size()) return allreduce_by_doubling(op, input, output, reduction);
  if (XV(RD,0)==1 && op.team().sites() > kMostPeers && op.team().sites() <= kMostPeers * kMostPeers) {
    return allreduce_by_grid(op, input, output, reduction);
  }
  return allreduce_by_tree(op, input, output, reduction);
}

}  // namespace sluice::collective
