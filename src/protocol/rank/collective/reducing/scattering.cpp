#include "protocol/rank/collective/reducing/scattering.h"

#include "protocol/rank/collective/stamp.h"
#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {
namespace {

// It comes before each piece in a message, and its size keeps any element aligned.
struct Heading {
  std::uint64_t vector_bytes;
  std::uint64_t fingerprint_of_shares;
  std::array<std::uint64_t, 2> unused{};
};

Heading heading_for(const Partition& shares, int ranks) {
  Heading heading{shares.offset(ranks), 0};
  for (int rank = 0; rank < ranks; ++rank) {
    heading.fingerprint_of_shares = scrambled(heading.fingerprint_of_shares + shares.bytes(rank));
  }
  return heading;
}

// The same stretch of every share.
struct Pass {
  const Partition& shares;
  std::uint64_t offset;
  std::size_t most;

  std::size_t bytes(int share) const {
    return std::min<std::uint64_t>(shares.bytes(share) - std::min(offset, shares.bytes(share)),
                                   most);
  }
  std::size_t total(int ranks) const {
    std::size_t sum = 0;
    for (int share = 0; share < ranks; ++share) sum += bytes(share);
    return sum;
  }
};

// Where a rank keeps the pieces of a pass. Those that take the same way lie together, so each
// message is one stretch of this memory.
class Shelf {
 public:
  Shelf(const Operation& op, const Butterfly& butterfly, const Pass& pass)
      : butterfly_(butterfly), memory_(op.pool(), lay_out(pass, op.self(), 0)) {}

  int share_at(int place) const { return shares_[place]; }
  View stretch(RankRange places) const {
    return {memory_.data() + starts_[places.first], starts_[places.end] - starts_[places.first]};
  }
  std::byte* piece_at(int place) const { return memory_.data() + starts_[place] + sizeof(Heading); }
  // How many shares a rank holds before this round.
  int count(int rank, int round) const {
    if (round == butterfly_.rounds()) return 1;
    int sum = 0;
    butterfly_.for_each_target(rank, round, [&](int target) { sum += count(target, round + 1); });
    return sum;
  }

 private:
  std::size_t lay_out(const Pass& pass, int rank, int round) {
    if (round < butterfly_.rounds()) {
      butterfly_.for_each_target(rank, round, [&](int next) { lay_out(pass, next, round + 1); });
    } else {
      const std::size_t headings = (pass.bytes(rank) + sizeof(Heading) - 1) / sizeof(Heading) + 1;
      shares_[places_] = rank;
      starts_[places_ + 1] = starts_[places_] + headings * sizeof(Heading);
      ++places_;
    }
    return starts_[places_];
  }

  const Butterfly& butterfly_;
  std::array<int, kMostRanksOfASmallTeam> shares_{};
  std::array<std::size_t, kMostRanksOfASmallTeam + 1> starts_{};
  int places_ = 0;
  Scratch memory_;
};

void compare_headings(Operation& op, const std::byte* message, const Heading& own) {
  Heading other{};
  std::memcpy(&other, message, sizeof other);
  op.check_length(other.vector_bytes, own.vector_bytes);
  if (other.fingerprint_of_shares != own.fingerprint_of_shares) op.note(Mismatch::kOtherStamp);
}

// Hands on the pieces at `places` that other ranks will hold, and leaves there those that stay.
Step halve(Operation& op, const Butterfly& butterfly, int round, const Pass& pass,
           const Shelf& shelf, const Heading& heading, RankRange& places, Reduction& reduction) {
  Transfers transfers(op, op.size() + kWidestLastRound);
  int next = places.first;
  butterfly.for_each_target(op.self(), round, [&](int target) {
    const RankRange its{next, next + shelf.count(target, round + 1)};
    next = its.end;
    if (target != op.self()) return transfers.send(target, shelf.stretch(its));
    places = its;
  });
  const View own = shelf.stretch(places);
  int blocks = 0;
  butterfly.for_each_source(op.self(), round, [&](int) { ++blocks; });
  const Scratch arrivals(op.pool(), (blocks - 1) * own.bytes());
  std::array<std::byte*, kWidestLastRound> values{};
  int block = 0;
  butterfly.for_each_source(op.self(), round, [&](int source) {
    std::byte* const room = arrivals.data() + (block - (source > op.self())) * own.bytes();
    values[block++] = source == op.self() ? own.data() : room;
    if (source == op.self()) return;
    std::memcpy(room, &heading, sizeof heading);  // a spoilt message has none
    transfers.receive_any_length(source, {room, own.bytes()});
  });
  co_await transfers.finish();
  for (block = 0; block < blocks; ++block) compare_headings(op, values[block], heading);

  for (int place = places.first; place < places.end && op.is_sound(); ++place) {
    const std::ptrdiff_t offset = shelf.piece_at(place) - own.data();
    for (int span = 1; span < blocks; span *= 2) {
      for (int left = 0; left + span < blocks; left += 2 * span) {
        std::byte* const right = values[std::min(left + 2 * span, blocks) - 1] + offset;
        reduction.combine(values[left + span - 1] + offset, right,
                          2 * span < blocks ? right : shelf.piece_at(place),
                          pass.bytes(shelf.share_at(place)));
      }
    }
  }
}

Step reduce_pass(Operation& op, View input, View output, const Pass& pass, Reduction& reduction) {
  const Butterfly butterfly(op.size(), kWidestLastRound);
  const Shelf shelf(op, butterfly, pass);
  const Heading heading = heading_for(pass.shares, op.size());
  for (int place = 0; place < op.size(); ++place) {
    const View slot = shelf.stretch({place, place + 1});
    const int share = shelf.share_at(place);
    // The second fills the gap behind the piece, which is sent too.
    std::memcpy(slot.data(), &heading, sizeof heading);
    std::memcpy(slot.data() + slot.bytes() - sizeof heading, &heading, sizeof heading);
    if (pass.bytes(share) == 0) continue;
    input.part(pass.shares.offset(share) + pass.offset, pass.bytes(share))
        .read(shelf.piece_at(place));
  }
  RankRange places{0, op.size()};
  for (int round = 0; round < butterfly.rounds(); ++round) {
    co_await halve(op, butterfly, round, pass, shelf, heading, places, reduction);
  }
  if (!op.is_sound() || pass.bytes(op.self()) == 0) co_return;
  output.part(pass.offset, pass.bytes(op.self())).write(shelf.piece_at(places.first));
}

}  // namespace

bool can_halve_into_shares(const Operation& op, const Reduction& reduction) {
  return op.team().sites() > 1 && op.size() <= kMostRanksOfASmallTeam &&
         reduction.element_bytes() <= op.tuning().segment_bytes / 2 / op.size();
}

Step halve_into_shares(Operation& op, View input, View output, const Partition& shares,
                       Reduction& reduction) {
  const std::size_t most = op.tuning().segment_bytes / 2;
  Pass pass{shares, 0, reduction.whole_elements(most / op.size())};
  std::uint64_t left = input.bytes();
  do {
    // The long shares take the room that the short ones leave.
    while (pass.total(op.size()) < left && 2 * pass.total(op.size()) <= most) pass.most *= 2;
    co_await reduce_pass(op, input, output, pass, reduction);
    left -= pass.total(op.size());
    pass.offset += pass.most;
  } while (left > 0 && op.is_sound());
}

}  // namespace sluice::collective
