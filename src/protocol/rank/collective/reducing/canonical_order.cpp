#include "protocol/rank/collective/reducing/canonical_order.h"

#include <bit>

namespace sluice::collective {
namespace {

int lowest_bit(int rank) { return rank & -rank; }

// The largest block that starts with the range's first rank and lies inside the range.
RankRange first_block(RankRange ranks, int team_size) {
  int size = ranks.first > 0 ? lowest_bit(ranks.first)
                             : static_cast<int>(std::bit_ceil(static_cast<unsigned>(team_size)));
  while (std::min(ranks.first + size, team_size) > ranks.end) size /= 2;
  return {ranks.first, std::min(ranks.first + size, team_size)};
}

bool are_halves_of_a_block(RankRange left, RankRange right, int team_size) {
  const int half = lowest_bit(right.first);
  return left.size() == half && right.end == std::min(right.first + half, team_size);
}

}  // namespace

int count_partials(RankRange ranks, int team_size) {
  int count = 0;
  for (; ranks.size() > 0; ranks.first = first_block(ranks, team_size).end) ++count;
  return count;
}

void PartialMerger::add(RankRange ranks, std::byte* values) {
  for (; ranks.size() > 0; values += value_bytes_) {
    const RankRange block = first_block(ranks, team_size_);
    push({block, values});
    ranks.first = block.end;
  }
}

void PartialMerger::push(Partial right) {
  SLUICE_CHECK(depth_ == 0 || stack_[depth_ - 1].ranks.end == right.ranks.first);
  while (depth_ > 0 && are_halves_of_a_block(stack_[depth_ - 1].ranks, right.ranks, team_size_)) {
    const Partial& left = stack_[--depth_];
    reduction_.combine(left.value, right.value, right.value, value_bytes_);
    right.ranks.first = left.ranks.first;
  }
  stack_[depth_++] = right;
}

void PartialMerger::write_result(std::byte* out) const {
  for (int index = 0; index < depth_; ++index) {
    std::memcpy(out + index * value_bytes_, stack_[index].value, value_bytes_);
  }
}

}  // namespace sluice::collective
