#include "protocol/rank/collective/reducing/lengths.h"

#include <array>

#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/short_reductions.h"

namespace sluice::collective {
namespace {

// A rank with a short vector compares nothing, and takes these messages for data. No vector of
// numbers has their odd size, so it finds a mismatch too.
struct [[gnu::packed]] Lengths {
  std::uint64_t least;
  std::uint64_t most;
  std::array<std::byte, 3> unused{};
};

class Widening final : public Reduction {
 public:
  Widening() : Reduction(sizeof(Lengths)) {}

  void combine(const std::byte* left, const std::byte* right, std::byte* out,
               std::size_t /*bytes*/) override {
    Lengths one{};
    Lengths other{};
    std::memcpy(&one, left, sizeof one);
    std::memcpy(&other, right, sizeof other);
    const Lengths both{std::min(+one.least, +other.least), std::max(+one.most, +other.most)};
    std::memcpy(out, &both, sizeof both);
  }
};

Step compare_lengths_by_messages(Operation& op, std::uint64_t bytes, int root) {
  Lengths all{bytes, bytes};
  const View view(reinterpret_cast<std::byte*>(&all), bytes > 0 ? sizeof all : 0);
  Widening widening;
  if (root == kNobody) {
    co_await allreduce_short(op, view, view, widening);
  } else {
    co_await reduce_short(op, view, view, widening, root);
    const Tree tree(op.team(), root);
    co_await spread(op, view, tree.parent, tree.children);
  }
  if (all.least != all.most) op.note(bytes < all.most ? Mismatch::kTooLong : Mismatch::kTooShort);
}

}  // namespace

Step compare_lengths(Operation& op, std::uint64_t bytes, int root) {
  if (op.can_meet()) return meeting::compare_lengths(op, bytes);
  return compare_lengths_by_messages(op, bytes, root);
}

}  // namespace sluice::collective
