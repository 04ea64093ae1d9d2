// All algorithms work in the program's own buffer, and so need no scratch space.
#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

// Leaves all blocks with each rank that has no parent.
Step gather_up(Operation& op, const Tree& tree, const Blocks& blocks) {
  Transfers transfers(op, tree.children.size() + 2 * tree.peers.size() + 1);
  for (const Branch& child : tree.children) {
    transfers.receive(child.rank, blocks.range(child.ranks));
  }
  co_await transfers.finish();
  if (tree.parent != kNobody) transfers.send(tree.parent, blocks.range(tree.ranks));
  RankRange held = tree.ranks;
  for (int round = 0; round < tree.rounds(); ++round) {
    const Swap swap = tree.swap(round);
    for (const Branch& target : swap.targets) transfers.send(target.rank, blocks.range(held));
    for (const Branch& source : swap.sources) {
      transfers.receive(source.rank, blocks.range(source.ranks));
      held = {std::min(held.first, source.ranks.first), std::max(held.end, source.ranks.end)};
    }
    co_await transfers.finish();
  }
  co_await transfers.finish();
}

Step allgather_by_tree(Operation& op, const Blocks& blocks) {
  const View all = blocks.range({0, op.size()});
  if (has_only_peers(op.team()) || all.bytes() <= op.tuning().piece_bytes) {
    const Tree tree(op.team());
    co_await gather_up(op, tree, blocks);
    co_await spread(op, all, tree.parent, tree.children);
  } else {
    const Tree tree(op.team(), 0);
    co_await gather_up(op, tree, blocks);
    co_await spread_from(op, all, 0);
  }
}

RankRange site_behind(const Team& team, int steps) {
  return team.site((team.own_site() + team.sites() - steps) % team.sites());
}

// Each rank of the site has one block of the lot, the one at its own place. All copy from one
// another at once, and at any time each from a different rank.
Step swap_within_site(Operation& op, const Blocks& blocks, RankRange lot) {
  const RankRange site = op.team().site(op.team().own_site());
  const int index = op.self() - site.first;
  const int window = op.tuning().window;
  Transfers sends(op, window);
  sends.wait_for_receivers();
  Transfers receives(op, window);
  int sent = 1;
  for (int shift = 1; shift < site.size(); ++shift) {
    for (; sent < std::min(site.size(), shift + window / 2); ++sent) {
      co_await sends.room_for(1);
      sends.send(site.first + (index + sent) % site.size(), blocks.block(lot.first + index));
    }
    const int source = (index + site.size() - shift) % site.size();
    const View block = blocks.block(lot.first + source);
    // While a rank copies, it serves nothing else. So it takes large blocks one at a time.
    co_await receives.room_for(block.bytes() >= op.tuning().piece_bytes ? window : 1);
    receives.receive(site.first + source, block);
  }
  co_await receives.finish();
  co_await sends.finish();
}

// The sites' first ranks pass whole sites' blocks round a ring, so each byte enters a site once.
// While one lot is crossing, the site spreads the lot before it.
Step pass_round_sites(Operation& op, const Blocks& blocks) {
  const Team& team = op.team();
  co_await swap_within_site(op, blocks, site_behind(team, 0));
  const Pipeline within_site(team, 0, 0);
  Transfers ring(op, 2);
  for (int step = 0; step < team.sites(); ++step) {
    const View lot = blocks.range(site_behind(team, step));
    if (within_site.parent == kNobody && step + 1 < team.sites()) {
      ring.receive(site_behind(team, 1).first, blocks.range(site_behind(team, step + 1)));
      ring.send(site_behind(team, team.sites() - 1).first, lot);
    }
    if (step > 0) co_await spread(op, lot, within_site.parent, within_site.children);
    co_await ring.finish();
  }
}

// The same with a ring for each place in a site, so that no one rank carries a whole lot or is read
// by all the others. The sites have one size.
Step pass_round_in_stripes(Operation& op, const Blocks& blocks) {
  const Team& team = op.team();
  const int index = op.self() - site_behind(team, 0).first;
  const auto lane_behind = [&](int steps) { return site_behind(team, steps).first + index; };
  Transfers ring(op, 2);
  for (int step = 0; step < team.sites(); ++step) {
    if (step + 1 < team.sites()) {
      ring.receive(lane_behind(1), blocks.block(lane_behind(step + 1)));
      ring.send(lane_behind(team.sites() - 1), blocks.block(lane_behind(step)));
    }
    co_await swap_within_site(op, blocks, site_behind(team, step));
    co_await ring.finish();
  }
}

// Among a few sites of one size, each rank sends its block straight to its own place in the others.
Step swap_in_stripes(Operation& op, const Blocks& blocks) {
  const Team& team = op.team();
  const int index = op.self() - site_behind(team, 0).first;
  Transfers sends(op, team.sites());
  Transfers receives(op, team.sites());
  for (int step = 1; step < team.sites(); ++step) {
    const int source = site_behind(team, step).first + index;
    receives.receive(source, blocks.block(source));
    sends.send(site_behind(team, team.sites() - step).first + index, blocks.block(op.self()));
  }
  for (int step = 0; step < team.sites(); ++step) {
    co_await receives.all_but(team.sites() - 1 - step);
    co_await swap_within_site(op, blocks, site_behind(team, step));
  }
  co_await sends.finish();
}

// Lanes take more messages, and so need large blocks.
bool is_worth_stripes(const Operation& op, std::uint64_t total_bytes) {
  return total_bytes >= op.size() * op.tuning().piece_bytes && op.team().has_equal_sites();
}

// A ring takes a step for each site, so a long one pays only if each step carries a lot.
bool is_worth_a_ring(const Operation& op, std::uint64_t total_bytes) {
  const Tuning& tuning = op.tuning();
  const int sites = op.team().sites();
  return total_bytes > op.size() * tuning.bundled_allgather_bytes &&
         (sites <= tuning.window || total_bytes / sites >= tuning.piece_bytes);
}

Step allgather_by_messages(Operation& op, View input, const Blocks& output) {
  op.copy_own(input, output.block(op.self()));
  const std::uint64_t total_bytes = output.range({0, op.size()}).bytes();
  const Team& team = op.team();
  if (is_worth_a_ring(op, total_bytes) && team.sites() <= kMostPeers && team.has_equal_sites()) {
    co_await swap_in_stripes(op, output);
  } else if (is_worth_stripes(op, total_bytes)) {
    co_await pass_round_in_stripes(op, output);
  } else if (is_worth_a_ring(op, total_bytes) && !has_only_peers(team)) {
    co_await pass_round_sites(op, output);
  } else {
    co_await allgather_by_tree(op, output);
  }
}

}  // namespace

Step allgather(Operation& op, View input, const Blocks& output) {
  if (op.can_meet()) return meeting::allgather(op, input, output);
  return allgather_by_messages(op, input, output);
}

}  // namespace sluice::collective
