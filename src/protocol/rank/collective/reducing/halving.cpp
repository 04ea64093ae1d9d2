#include "protocol/rank/collective/reducing/halving.h"

#include <bit>

#include "protocol/rank/collective/reducing/wide_round.h"

namespace sluice::collective {
namespace {

// A rank sends a few slices in each round, and in one round perhaps one to every owner.
constexpr int kMostTransfers = Slicing::kMostOwners + 64;

int power_of_two_below(std::size_t number) { return static_cast<int>(std::bit_floor(number)); }

// This rank's part in joining the two halves of a block.
class Round {
 public:
  Round(const Operation& op, const Slicing& slicing, int half)
      : slicing_(slicing), self_(op.self()), first_(self_ & -(2 * half)), middle_(first_ + half) {
    const int upper_ranks = std::min(half, op.size() - middle_);
    if (upper_ranks <= 0) return;
    lower_owners_ = slicing.owners(half);
    upper_owners_ = slicing.owners(upper_ranks);
    owners_ = slicing.owners(half + upper_ranks);
  }

  bool is_in_lower_half() const { return self_ < middle_; }
  bool is_owner() const { return self_ - first_ < owners_; }

  // For an owner of the block: its slice, and the owners of that slice in the halves.
  Slice own_slice() const { return slicing_.slice(self_ - first_, owners_); }
  int lower_source() const { return first_ + (self_ - first_) % lower_owners_; }
  int upper_source() const { return middle_ + (self_ - first_) % upper_owners_; }
  int other_source() const { return is_in_lower_half() ? upper_source() : lower_source(); }

  // Visits the other owners of the block whose slices this rank holds for its half.
  template <class Visit>
  void for_each_heir(Visit visit) const {
    const int index = self_ - (is_in_lower_half() ? first_ : middle_);
    const int half_owners = is_in_lower_half() ? lower_owners_ : upper_owners_;
    if (index >= half_owners) return;
    for (int heir = index; heir < owners_; heir += half_owners) {
      if (first_ + heir != self_) visit(first_ + heir, slicing_.slice(heir, owners_));
    }
  }

 private:
  const Slicing& slicing_;
  int self_;
  int first_;
  int middle_;
  int lower_owners_ = 0;  // all stay 0 if there is no upper half, and so nothing to do
  int upper_owners_ = 0;
  int owners_ = 0;
};

}  // namespace

Slicing::Slicing(const Operation& op, std::size_t segment_bytes, const Reduction& reduction)
    : element_bytes_(reduction.element_bytes()), elements_(segment_bytes / element_bytes_) {
  const std::size_t slices = std::min(elements_, segment_bytes / op.tuning().slice_bytes);
  most_owners_ = power_of_two_below(std::clamp<std::size_t>(slices, 1, kMostOwners));
}

int Slicing::owners(int ranks) const { return std::min(power_of_two_below(ranks), most_owners_); }

Slice Slicing::slice(int owner, int owners) const {
  std::size_t place = 0;  // the owner's bits, reversed
  for (int bit = 1; bit < owners; bit *= 2) place = 2 * place + ((owner & bit) != 0);
  const std::size_t first = elements_ * place / owners;
  const std::size_t end = elements_ * (place + 1) / owners;
  return {first * element_bytes_, (end - first) * element_bytes_};
}

Step reduce_to_owners(Operation& op, const Slicing& slicing, View input, std::byte* work,
                      Reduction& reduction) {
  Transfers sends(op, kMostTransfers);
  Transfers receives(op, 1);
  const std::byte* held = input.packed(work);
  for (int part = 1, width = 0; part < op.size(); part *= width) {
    width = round_width(op, slicing, part);
    if (width > 2) {
      co_await reduce_wide(op, {slicing, part, width}, sends, held, work, reduction);
      held = work;
      continue;
    }
    const Round round(op, slicing, part);
    round.for_each_heir([&](int heir, Slice slice) {
      sends.send(heir, {held + slice.offset, slice.bytes});
    });
    if (!round.is_owner()) continue;
    const Slice slice = round.own_slice();
    const Scratch arrival(op.pool(), slice.bytes);
    receives.receive(round.other_source(), {arrival.data(), slice.bytes});
    co_await receives.finish();
    const std::byte* lower = held + slice.offset;
    const std::byte* upper = arrival.data();
    if (!round.is_in_lower_half()) std::swap(lower, upper);
    reduction.combine(lower, upper, work + slice.offset, slice.bytes);
    held = work;
  }
  co_await sends.finish();
}

Step spread_from_owners(Operation& op, const Slicing& slicing, std::byte* work) {
  std::array<int, 32> parts{1};  // the size of the blocks before each round, and after the last
  int rounds = 0;
  for (; parts[rounds] < op.size(); ++rounds) {
    parts[rounds + 1] = parts[rounds] * round_width(op, slicing, parts[rounds]);
  }
  Transfers sends(op, kMostTransfers);
  Transfers receives(op, kMostTransfers);
  while (rounds-- > 0) {
    const int part = parts[rounds];
    if (const int width = parts[rounds + 1] / part; width > 2) {
      co_await spread_wide(op, {slicing, part, width}, sends, work);
      continue;
    }
    const Round round(op, slicing, part);
    if (round.is_owner()) {
      const Slice slice = round.own_slice();
      sends.send(round.other_source(), {work + slice.offset, slice.bytes});
    }
    round.for_each_heir([&](int heir, Slice slice) {
      receives.receive(heir, {work + slice.offset, slice.bytes});
    });
    co_await receives.finish();
  }
  co_await sends.finish();
}

}  // namespace sluice::collective
