#include "protocol/rank/collective/moving/parcels.h"

#include <bitset>

#include "base/function_ref.h"
#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {
namespace {

using RankSet = std::bitset<kMostRanksOfASmallTeam>;

// It comes before the data of its parcel.
struct Label {
  std::uint8_t source;
  std::uint8_t target;
  std::uint8_t is_long;
  std::uint8_t source_is_dense;  // such a rank has a parcel for every other
  std::uint32_t bytes;
};

std::size_t longest_parcel(const Operation& op) {
  const Tuning& tuning = op.tuning();
  const std::size_t ranks = op.size();
  return std::min({tuning.message_cost_bytes,
                   tuning.parcels_of_a_site_bytes / ranks / op.team().widest_site(),
                   tuning.segment_bytes / 3 / ranks / ranks});
}

// The parcels that a rank holds, one after another.
class Depot {
 public:
  Depot(const Operation& op, std::size_t longest)
      : ranks_(op.size()), longest_(longest), memory_(op.pool(), room_for(op.size())) {}

  // For all parcels from so many ranks, or to them.
  std::size_t room_for(int ranks) const { return (sizeof(Label) + longest_) * ranks * ranks_; }
  std::size_t bytes() const { return bytes_; }

  void add(const Label& label, const View& data) {
    std::memcpy(memory_.data() + bytes_, &label, sizeof label);
    data.read(memory_.data() + bytes_ + sizeof label);
    bytes_ += sizeof label + label.bytes;
  }
  // False if they are not parcels, as when their sender has chosen another algorithm.
  bool add_all(const View& parcels) {
    if (parcels.bytes() > room_for(ranks_) - bytes_) return false;
    std::size_t offset = 0;
    while (offset + sizeof(Label) <= parcels.bytes()) {
      const Label label = label_at(parcels.data() + offset);
      if (label.source >= ranks_ || label.target >= ranks_) return false;
      offset += sizeof label + label.bytes;
    }
    if (offset != parcels.bytes()) return false;
    parcels.read(memory_.data() + std::exchange(bytes_, bytes_ + offset));
    return true;
  }

  void for_each(const auto& visit) const {
    for (std::size_t offset = 0; offset < bytes_;) {
      const Label label = label_at(memory_.data() + offset);
      visit(label, View(memory_.data() + offset + sizeof label, label.bytes));
      offset += sizeof label + label.bytes;
    }
  }
  View take_out(RankSet targets, std::byte* out) {
    std::byte* taken = out;
    std::byte* kept = memory_.data();
    for_each([&](const Label& label, const View& data) {
      std::byte*& end = targets[label.target] ? taken : kept;
      std::memmove(end, data.data() - sizeof label, sizeof label + label.bytes);
      end += sizeof label + label.bytes;
    });
    bytes_ = kept - memory_.data();
    return {out, static_cast<std::size_t>(taken - out)};
  }

 private:
  static Label label_at(const std::byte* parcel) {
    Label label{};
    std::memcpy(&label, parcel, sizeof label);
    return label;
  }

  int ranks_;
  std::size_t longest_;
  Scratch memory_;
  std::size_t bytes_ = 0;
};

RankSet set_of(RankRange ranks) {
  return ~RankSet() >> (kMostRanksOfASmallTeam - ranks.size()) << ranks.first;
}

// Gives each target the parcels for `ranks_behind(target)`, and takes those of the sources.
Step trade(Operation& op, Depot& depot, const Branches& targets,
           FunctionRef<RankSet(const Branch&)> ranks_behind, const Branches& sources) {
  const Scratch leaving(op.pool(), depot.bytes());
  const Scratch arrivals(op.pool(), sources.size() > 0 ? depot.room_for(op.size()) : 0);
  Transfers sends(op, targets.size());
  Transfers receives(op, sources.size());
  std::byte* next = leaving.data();
  for (const Branch& target : targets) {
    const View parcels = depot.take_out(ranks_behind(target), next);
    sends.send(target.rank, parcels);
    next += parcels.bytes();
  }
  const auto room_of = [&](const Branch& source) {
    return View(arrivals.data() + depot.room_for(source.ranks.first),
                depot.room_for(source.ranks.size()));
  };
  for (const Branch& source : sources) receives.receive(source.rank, room_of(source), true);
  int pending = sources.size();
  for (const Branch& source : sources) {
    co_await receives.all_but(--pending);
    if (op.is_sound() && !depot.add_all(room_of(source).part(0, receives.last_received_bytes()))) {
      op.note(Mismatch::kOtherStamp);
    }
  }
  co_await sends.finish();
}

// Leaves each rank with the parcels that are for it.
Step route(Operation& op, Depot& depot) {
  const Tree tree(op.team(), Tree::Width::kSquare);
  const Branches nobody;
  const auto subtree = [](const Branch& child) { return set_of(child.ranks); };
  if (tree.children.size() > 0) co_await trade(op, depot, nobody, subtree, tree.children);
  if (tree.parent != kNobody) {
    Branches parent;
    parent.push_back({tree.parent, tree.ranks});
    const auto all_others = [&](const Branch&) { return ~set_of(tree.ranks); };
    co_await trade(op, depot, parent, all_others, parent);
  }
  for (int round = 0; round < tree.rounds(); ++round) {
    const Swap swap = tree.swap(round);
    const auto further_on = [&](const Branch& target) {
      RankSet ranks;
      for (int peer = 0; peer < tree.peers.size(); ++peer) {
        if (tree.way_to(peer, round) == target.rank) ranks |= set_of(tree.peers[peer].ranks);
      }
      return ranks;
    };
    co_await trade(op, depot, swap.targets, further_on, swap.sources);
  }
  if (tree.children.size() > 0) co_await trade(op, depot, tree.children, subtree, nobody);
}

RankSet long_blocks(const Operation& op, const Blocks& input, std::size_t longest) {
  RankSet targets;
  for (int target = 0; target < op.size(); ++target) {
    targets[target] = target != op.self() && input.partition().bytes(target) > longest;
  }
  return targets;
}

// Long blocks wait for the parcels, which takes about as long as this many messages.
bool saves_few_messages(const Operation& op, RankSet long_ones) {
  constexpr int kCostInMessages = 7;
  const int saved = op.size() - static_cast<int>(long_ones.count());
  return long_ones.any() && saved <= std::max(op.size() / 2, kCostInMessages);
}

Step swap_long_blocks(Operation& op, const Blocks& input, RankSet targets, const Blocks& output,
                      RankSet sources) {
  Transfers transfers(op, static_cast<int>(sources.count() + targets.count()));
  transfers.wait_for_receivers();
  for (int shift = 1; shift < op.size(); ++shift) {
    const int source = (op.self() + op.size() - shift) % op.size();
    const int target = (op.self() + shift) % op.size();
    if (sources[source]) transfers.receive(source, output.block(source), true);
    if (targets[target]) transfers.send_own(target, input.block(target));
  }
  co_await transfers.finish();
}

}  // namespace

// Parcels only delay a dense exchange of long blocks. No rank can tell alone that a call is one, so
// the team goes by its last.
bool can_go_as_parcels(const Operation& op, const Blocks& input, const Blocks& output) {
  const Team& team = op.team();
  if (team.sites() == 1 || op.size() <= kMostPeers || op.size() > kMostRanksOfASmallTeam) {
    return false;
  }
  if (output.is_uniform()) return output.partition().bytes(0) <= longest_parcel(op);
  return &input != &output && op.is_blocking() && !team.was_dense_before(op.number());
}

Step alltoall_as_parcels(Operation& op, const Blocks& input, const Blocks& output) {
  const std::size_t longest = longest_parcel(op);
  const bool may_be_short = !output.is_uniform();
  op.stamp_with(sizeof(Label));  // so that no rank takes parcels for a block
  if (!may_be_short) op.check_length(input.partition().bytes(0), output.partition().bytes(0));
  const RankSet targets = long_blocks(op, input, longest);
  bool is_dense = saves_few_messages(op, targets);
  Depot depot(op, longest);
  for (int target = 0; target < op.size(); ++target) {
    const bool is_left_out = input.partition().bytes(target) == 0 && may_be_short && !is_dense;
    if (target == op.self() || is_left_out) continue;
    const View data = targets[target] ? View() : input.block(target);
    depot.add({static_cast<std::uint8_t>(op.self()), static_cast<std::uint8_t>(target),
               targets[target], is_dense, static_cast<std::uint32_t>(data.bytes())},
              data);
  }
  co_await route(op, depot);
  if (!op.is_sound()) co_return;  // and so do all the others

  RankSet sources;
  depot.for_each([&](const Label& label, const View& data) {
    is_dense |= label.source_is_dense != 0;
    sources[label.source] = label.is_long != 0;
    if (!label.is_long) op.copy_own(data, output.block(label.source), may_be_short);
  });
  if (is_dense) op.team().note_dense(op.number());
  if ((targets | sources).any()) co_await swap_long_blocks(op, input, targets, output, sources);
  op.copy_own(input.block(op.self()), output.block(op.self()), may_be_short);
}

}  // namespace sluice::collective
