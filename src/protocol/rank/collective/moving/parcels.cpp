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
  std::uint16_t goes_directly;
  std::uint32_t bytes;
};

std::size_t longest_parcel(const Operation& op) {
  const Tuning& tuning = op.tuning();
  const std::size_t ranks = op.size();
  return std::min({kb('p', tuning.message_cost_bytes),
                   kb('q', tuning.parcels_of_a_site_bytes) / ranks / op.team().widest_site(),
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
  const Tree tree(op.team());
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

}  // namespace

bool can_go_as_parcels(const Operation& op, const Blocks& input, const Blocks& output) {
  if (knob('a')) return false;
  if (op.team().sites() == 1 || op.size() <= kMostPeers || op.size() > kMostRanksOfASmallTeam) {
    return false;
  }
  return output.is_uniform() ? output.partition().bytes(0) <= longest_parcel(op)
                             : &input != &output;
}

Step alltoall_as_parcels(Operation& op, const Blocks& input, const Blocks& output) {
  const std::size_t longest = longest_parcel(op);
  const bool is_uneven = !output.is_uniform();
  const auto is_long = [&](const Blocks& blocks, int rank) {
    return blocks.partition().bytes(rank) > longest;
  };
  op.stamp_with(sizeof(Label));
  if (!is_uneven) op.check_length(input.partition().bytes(0), output.partition().bytes(0));
  Depot depot(op, longest);
  Transfers direct(op, 2 * op.size());
  direct.use_second_tag();
  direct.wait_for_receivers();
  for (int shift = 1; shift < op.size(); ++shift) {
    const int source = (op.self() + op.size() - shift) % op.size();
    const int target = (op.self() + shift) % op.size();
    if (is_long(output, source)) direct.receive(source, output.block(source), true);
    if (input.partition().bytes(target) == 0) continue;
    const bool goes_directly = is_long(input, target);
    if (goes_directly && is_uneven) direct.send_own(target, input.block(target));
    const View data = goes_directly ? View() : input.block(target);
    depot.add({static_cast<std::uint8_t>(op.self()), static_cast<std::uint8_t>(target),
               goes_directly, static_cast<std::uint32_t>(data.bytes())},
              data);
  }
  co_await route(op, depot);

  if (op.is_sound()) {
    RankSet senders;
    depot.for_each([&](const Label& label, const View& data) {
      if (!label.goes_directly) return op.copy_own(data, output.block(label.source), is_uneven);
      senders.set(label.source);
    });
    for (int source = 0; source < op.size(); ++source) {
      if (source == op.self() || senders[source] == is_long(output, source)) continue;
      senders[source] ? direct.receive(source, output.block(source)) : direct.withdraw(source);
    }
  }
  op.copy_own(input.block(op.self()), output.block(op.self()), is_uneven);
  co_await direct.finish();
}

}  // namespace sluice::collective
