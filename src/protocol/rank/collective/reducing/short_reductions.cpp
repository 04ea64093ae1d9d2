#include "protocol/rank/collective/reducing/short_reductions.h"

#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/canonical_order.h"
#include "protocol/rank/collective/reducing/carrying.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

// The partial results of a range of ranks.
struct Partials {
  RankRange ranks;
  View values;
  std::size_t value_bytes;
};

std::size_t bytes_of(const Operation& op, RankRange ranks, std::size_t value_bytes) {
  return count_partials(ranks, op.size()) * value_bytes;
}

// Sends `own` to the targets, and widens it by the partial results of the sources. It is then in
// `memory`.
Step merge_with(Operation& op, const Branches& sources, const Branches& targets, Partials& own,
                std::optional<Scratch>& memory, Reduction& reduction) {
  Transfers transfers(op, sources.size() + targets.size());
  for (const Branch& target : targets) transfers.send(target.rank, own.values);
  Branches parts;
  parts.push_back({op.self(), own.ranks});
  for (const Branch& source : sources) parts.push_back(source);
  std::ranges::sort(parts, {}, [](const Branch& part) { return part.ranks.first; });
  std::size_t total = 0;
  for (const Branch& part : parts) total += bytes_of(op, part.ranks, own.value_bytes);

  const Scratch arrivals(op.pool(), total);
  std::byte* next = arrivals.data();
  for (const Branch& part : parts) {
    const View place(next, bytes_of(op, part.ranks, own.value_bytes));
    part.rank == op.self() ? own.values.read(next) : transfers.receive(part.rank, place);
    next += place.bytes();
  }
  co_await transfers.finish();

  PartialMerger merger(reduction, own.value_bytes, op.size());
  next = arrivals.data();
  for (const Branch& part : parts) {
    merger.add(part.ranks, next);
    next += bytes_of(op, part.ranks, own.value_bytes);
  }
  own.ranks = {parts.begin()->ranks.first, (parts.end() - 1)->ranks.end};
  const std::size_t bytes = bytes_of(op, own.ranks, own.value_bytes);
  own.values = {memory.emplace(op.pool(), bytes).data(), bytes};
  merger.write_result(own.values.data());
}

// Leaves the result in the output of each rank that has no parent. Subtrees follow the machines,
// not the canonical order, so they pass up their partial results.
Step reduce_up(Operation& op, const Tree& tree, View input, View output, Reduction& reduction) {
  std::optional<Scratch> memory;
  Partials own{{op.self(), op.self() + 1}, input, input.bytes()};
  const Branches nobody;
  if (tree.children.size() > 0) {
    co_await merge_with(op, tree.children, nobody, own, memory, reduction);
  }
  for (int round = 0; round < tree.rounds(); ++round) {
    const Swap swap = tree.swap(round);
    co_await merge_with(op, swap.sources, swap.targets, own, memory, reduction);
  }
  if (tree.parent == kNobody) {
    copy(own.values, output);
    co_return;
  }
  Transfers transfers(op, 1);
  transfers.send(tree.parent, own.values);
  co_await transfers.finish();
}

// In each round the two halves of a block swap their values, and every rank combines them.
Step allreduce_by_doubling(Operation& op, View input, View output, Reduction& reduction) {
  const std::size_t bytes = input.bytes();
  const Scratch scratch(op.pool(), 2 * bytes);
  std::byte* const own = scratch.data();
  std::byte* const other = own + bytes;
  input.read(own);
  Transfers transfers(op, op.size());
  const Butterfly butterfly(op.size(), 2);
  for (int round = 0; round < butterfly.rounds(); ++round) {
    int partner = kNobody;
    butterfly.for_each_target(op.self(), round, [&](int target) {
      if (target != op.self()) transfers.send(target, {own, bytes});
    });
    butterfly.for_each_source(op.self(), round, [&](int source) {
      if (source != op.self()) partner = source;
    });
    if (partner == kNobody) continue;
    transfers.receive(partner, {other, bytes});
    co_await transfers.finish();
    const bool is_lower = op.self() < partner;
    reduction.combine(is_lower ? own : other, is_lower ? other : own, own, bytes);
  }
  output.write(own);
}

}  // namespace

Step reduce_short(Operation& op, View input, View output, Reduction& reduction, int root) {
  const Tree tree(op.team(), root);
  co_await reduce_up(op, tree, input, output, reduction);
}

Step allreduce_by_tree(Operation& op, View input, View output, Reduction& reduction) {
  const Tree tree(op.team(), Tree::Width::kSquare);
  co_await reduce_up(op, tree, input, output, reduction);
  co_await spread(op, output, tree.parent, tree.children);
}

Step allreduce_short(Operation& op, View input, View output, Reduction& reduction) {
  if (op.team().sites() == 1 && op.size() <= op.tuning().doubling_ranks) {
    return allreduce_by_doubling(op, input, output, reduction);
  }
  if (may_use_carriers(op)) return allreduce_between_sites(op, input, output, reduction);
  return allreduce_by_tree(op, input, output, reduction);
}

}  // namespace sluice::collective
