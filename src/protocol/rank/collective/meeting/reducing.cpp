#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/meeting/meeting.h"

namespace sluice::collective::meeting {
namespace {

// So much is combined at a time, so that the partial results stay in the first cache.
constexpr std::size_t kTileBytes = 4 * kKiB;
constexpr std::size_t kCacheLine = 64;

// Combines the notes of a round, in the order of canonical_order.h.
class Combiner {
 public:
  Combiner(Operation& op, const Meeting& meeting, Reduction& reduction, std::uint64_t most_bytes)
      : meeting_(meeting),
        reduction_(reduction),
        tile_(most_bytes <= kTileBytes ? most_bytes : reduction.whole_elements(kTileBytes)),
        stride_((tile_ + kCacheLine - 1) / kCacheLine * kCacheLine),
        tiles_(op.pool(), stride_ * std::bit_width(static_cast<unsigned>(op.size()))) {}

  // Slices that are multiples of this share few cache lines.
  std::size_t grain() const { return reduction_.whole_elements(kCacheLine); }
  // Of the first so many ranks, from this offset in their notes. `out` is contiguous.
  void combine(int ranks, std::size_t offset, const View& out) {
    for (std::size_t done = 0; done < out.bytes(); done += tile_) {
      const View part = out.part_up_to(done, tile_);
      const std::byte* result =
          fold({0, ranks}, offset + done, part.bytes(), tiles_.data(), part.data());
      if (result != part.data()) part.write(result);
    }
  }

 private:
  // Returns where the result is: at `out`, unless it is one rank's note. It may use the tiles from
  // `spare` on.
  const std::byte* fold(RankRange ranks, std::size_t offset, std::size_t bytes, std::byte* spare,
                        std::byte* out) {
    if (ranks.size() == 1) return meeting_.note(ranks.first).data.data() + offset;
    const int middle = ranks.first + static_cast<int>(std::bit_floor(ranks.size() - 1U));
    const std::byte* left = fold({ranks.first, middle}, offset, bytes, spare, spare);
    if (left != spare && reduction_.may_change_left()) {
      left = static_cast<std::byte*>(std::memcpy(spare, left, bytes));
    }
    std::byte* const next = spare + stride_;
    reduction_.combine(left, fold({middle, ranks.end}, offset, bytes, next, next), out, bytes);
    return out;
  }

  const Meeting& meeting_;
  Reduction& reduction_;
  std::size_t tile_;
  std::size_t stride_;
  Scratch tiles_;
};

// A stretch of the whole vector.
struct Stretch {
  std::uint64_t first;
  std::uint64_t end;

  std::uint64_t bytes() const { return end > first ? end - first : 0; }
  Stretch within(Stretch other) const {
    return {std::max(first, other.first), std::min(end, other.end)};
  }
};

// Whether a rank's note is of a vector like ours, and holds this much of it.
bool check_note(Operation& op, const Meeting& meeting, int rank, std::uint64_t length,
                std::size_t bytes) {
  const Seat::Note& note = meeting.note(rank);
  op.check_length(note.length, length);
  op.check_length(note.data.size(), note.length == length ? bytes : note.data.size());
  return meeting.check_stamp(rank) && op.is_sound();
}

bool check_notes(Operation& op, const Meeting& meeting, int ranks, std::uint64_t length,
                 std::size_t bytes) {
  for (int rank = 0; rank < ranks; ++rank) check_note(op, meeting, rank, length, bytes);
  return op.is_sound();
}

// Each rank combines a slice of the chunk, and posts that in a second round. `result` is for the
// part of the chunk that this rank wants.
Step share_work(Operation& op, Meeting& meeting, Combiner& combiner, std::uint64_t length,
                Stretch chunk, Stretch wanted, View result) {
  const std::size_t grain = combiner.grain();
  const std::size_t slice_bytes =
      (chunk.bytes() + op.size() * grain - 1) / (op.size() * grain) * grain;
  const auto slice_of = [&](int rank) {
    const std::uint64_t first = chunk.first + rank * slice_bytes;
    return chunk.within({first, first + slice_bytes});
  };
  const Scratch combined(op.pool(), slice_bytes);
  const View own(combined.data(), slice_of(op.self()).bytes());
  combiner.combine(op.size(), op.self() * slice_bytes, own);
  meeting.next_round();
  co_await meeting.room(own.bytes());
  own.read(meeting.draft().data());
  meeting.post(length);
  for (int shift = 0; shift < op.size(); ++shift) {
    const int rank = (op.self() + shift) % op.size();
    const Stretch slice = slice_of(rank);
    const Stretch part = slice.within(wanted);
    if (part.bytes() == 0) continue;
    co_await meeting.notes(Meeting::only(rank));
    if (!check_note(op, meeting, rank, length, slice.bytes())) break;
    result.part(part.first - wanted.first, part.bytes())
        .write(meeting.note(rank).data.data() + (part.first - slice.first));
  }
}

}  // namespace

Step compare_lengths(Operation& op, std::uint64_t bytes) {
  Meeting meeting(op);
  co_await meeting.turn();
  co_await meeting.room(0);
  meeting.post(bytes);
  co_await meeting.notes(meeting.everyone());
  check_notes(op, meeting, op.size(), bytes, 0);
  meeting.end();
}

bool has_short_elements(const Reduction& reduction) {
  return reduction.element_bytes() <= kTileBytes;
}

// The vector goes through in chunks. A rank that finds a mismatch leaves, which the others notice.
Step reduce(Operation& op, View input, Wish wish, Reduction& reduction, Work work) {
  const std::uint64_t length = input.bytes();
  const std::size_t most = 2 * op.tuning().posted_piece_bytes;
  const std::size_t chunk_bytes = length <= most ? length : reduction.whole_elements(most);
  const Stretch wanted{wish.offset, wish.offset + wish.output.bytes()};
  Meeting meeting(op);
  Combiner combiner(op, meeting, reduction, chunk_bytes);
  // Each write to a GPU's memory is slow, so a scattered output gets a chunk's result in one.
  std::optional<Scratch> staged;
  if (!wish.output.is_contiguous()) staged.emplace(op.pool(), chunk_bytes);
  co_await meeting.turn();
  for (Stretch chunk{0, chunk_bytes};;
       chunk = {chunk.end, std::min(chunk.end + chunk_bytes, length)}) {
    co_await meeting.room(chunk.bytes());
    input.part(chunk.first, chunk.bytes()).read(meeting.draft().data());
    meeting.post(length);
    const bool hears_all = work == Work::kShared || (chunk.first == 0 && wish.compares_with_all);
    const int ranks = hears_all ? op.size() : wish.ranks;
    co_await meeting.notes(Meeting::first(ranks));
    if (!check_notes(op, meeting, ranks, length, chunk.bytes())) break;

    const Stretch part = chunk.within(wanted);
    const View place =
        wish.output.part(part.first - wish.offset, wish.ranks > 0 ? part.bytes() : 0);
    const View result = staged ? View(staged->data(), place.bytes()) : place;
    if (work == Work::kShared) {
      co_await share_work(op, meeting, combiner, length, chunk, part, result);
      if (!op.is_sound()) break;
    } else {
      combiner.combine(wish.ranks, part.first - chunk.first, result);
    }
    if (staged) place.write(staged->data());
    if (chunk.end == length) break;
    meeting.next_round();
  }
  meeting.end();
}

}  // namespace sluice::collective::meeting
