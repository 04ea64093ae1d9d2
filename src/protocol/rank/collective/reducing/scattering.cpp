#include "protocol/rank/collective/reducing/scattering.h"

#include "protocol/rank/collective/reducing/lengths.h"
#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {
namespace {

constexpr int kMostRanks = 64;

// The canonical order joins neighbours first, so the first round parts the even shares from the
// odd.
int share_at(int place, int ranks) {
  int share = 0;
  for (int bit = 1; bit < ranks; bit *= 2) share = 2 * share + ((place & bit) != 0);
  return share;
}

// Reduces the same stretch of every share.
Step halve_pieces(Operation& op, View input, View output, const Partition& shares,
                  Reduction& reduction, std::uint64_t offset, std::size_t most) {
  const View result = output.part_up_to(offset, most);
  const std::size_t piece = result.bytes();
  const Scratch work(op.pool(), op.size() * piece);
  for (int place = 0; place < op.size(); ++place) {
    input.part(shares.offset(share_at(place, op.size())) + offset, piece)
        .read(work.data() + place * piece);
  }

  Transfers transfers(op, 2 * kMostPeers);
  int first = 0;
  for (int distance = 1, width = 0; distance < op.size(); distance *= width) {
    // The last two rounds are those between machines, and one costs about as much as both.
    width = op.size() == distance * kMostPeers ? kMostPeers : 2;
    const int places = op.size() / distance / width;
    const auto part_for = [&](int member) {
      const int place = first + share_at(member, width) * places;
      return View(work.data() + place * piece, places * piece);
    };
    const int own = op.self() / distance % width;
    const std::size_t bytes = part_for(own).bytes();
    const Scratch arrivals(op.pool(), (width - 1) * bytes);
    const auto value_of = [&](int member) {
      return member == own ? part_for(own).data()
                           : arrivals.data() + (member - (member > own)) * bytes;
    };
    for (int step = 1; step < width; ++step) {
      transfers.receive(op.self() ^ step * distance, {value_of(own ^ step), bytes});
      transfers.send(op.self() ^ step * distance, part_for(own ^ step));
    }
    co_await transfers.finish();
    for (int span = 1; span < width && op.is_sound(); span *= 2) {
      for (int left = 0; left < width; left += 2 * span) {
        reduction.combine(value_of(left + span - 1), value_of(left + 2 * span - 1),
                          value_of(2 * span == width ? own : left + 1), bytes);
      }
    }
    first += share_at(own, width) * places;
  }
  if (op.is_sound()) result.write(work.data() + first * piece);
}

}  // namespace

bool can_halve_into_shares(const Operation& op, const Partition& shares,
                           const Reduction& reduction) {
  return shares.is_uniform() && op.team().sites() > 1 && op.team().sites() <= kMostPeers &&
         op.size() <= kMostRanks && std::has_single_bit(static_cast<unsigned>(op.size())) &&
         reduction.element_bytes() <= op.tuning().segment_bytes / op.size();
}

Step halve_into_shares(Operation& op, View input, View output, const Partition& shares,
                       Reduction& reduction) {
  const std::size_t piece = reduction.whole_elements(op.tuning().segment_bytes / op.size());
  co_await halve_pieces(op, input, output, shares, reduction, 0, piece);
  // Only a first piece that is full leaves the lengths in doubt.
  if (op.is_sound() && output.bytes() >= piece) co_await compare_lengths(op, input.bytes());
  if (!op.is_sound()) co_return;
  for (std::uint64_t offset = piece; offset < output.bytes(); offset += piece) {
    co_await halve_pieces(op, input, output, shares, reduction, offset, piece);
  }
}

}  // namespace sluice::collective
