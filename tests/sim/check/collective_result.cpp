#include "check/collective_result.h"

#include <cmath>

namespace sluice::sim {
namespace {

using Kind = PlannedCollective::Kind;

int size_of(const PlannedCollective& collective) { return std::ssize(collective.members); }

// The binary tree over aligned blocks of ranks, among those below `end`.
Vector sum(const PlannedCollective& collective, int first, int span, int end) {
  if (span == 1) return collective_input(collective, first);
  Vector left = sum(collective, first, span / 2, end);
  if (first + span / 2 >= end) return left;
  const Vector right = sum(collective, first + span / 2, span / 2, end);
  for (std::size_t i = 0; i < left.size(); ++i) left[i] += right[i];
  return left;
}

Vector sum_below(const PlannedCollective& collective, int end) {
  return sum(collective, 0, static_cast<int>(std::bit_ceil<unsigned>(end)), end);
}

Vector block_of(const Vector& whole, int block, std::size_t count) {
  const double* first = whole.data() + block * count;
  return {first, first + count};
}

Vector concatenation(const PlannedCollective& collective, int block) {
  Vector all;
  for (int member = 0; member < size_of(collective); ++member) {
    const Vector part = block_of(collective_input(collective, member), block, collective.count);
    all.insert(all.end(), part.begin(), part.end());
  }
  return all;
}

}  // namespace

Vector collective_input(const PlannedCollective& collective, int member) {
  const bool has_blocks = collective.kind >= Kind::kScatter;
  Vector input(collective.count * (has_blocks ? size_of(collective) : 1));
  Random random(collective.data_seed + member);
  for (double& value : input) {
    const double magnitude = std::ldexp(random.below(1 << 30), random.between(-60, 0));
    value = (random.percent(30) ? 0.0 : magnitude) * (random.percent(70) ? -1 : 1);
  }
  return input;
}

Vector collective_result(const PlannedCollective& collective, int member) {
  const bool is_root = member == collective.root;
  switch (collective.kind) {
    case Kind::kBarrier:
      break;
    case Kind::kBroadcast:
      return collective_input(collective, collective.root);
    case Kind::kReduce:
      return is_root ? sum_below(collective, size_of(collective)) : Vector();
    case Kind::kAllreduce:
      return sum_below(collective, size_of(collective));
    case Kind::kScan:
      return sum_below(collective, member + 1);
    case Kind::kGather:
      return is_root ? concatenation(collective, 0) : Vector();
    case Kind::kAllgather:
      return concatenation(collective, 0);
    case Kind::kScatter:
      return block_of(collective_input(collective, collective.root), member, collective.count);
    case Kind::kAlltoall:
      return concatenation(collective, member);
    case Kind::kReduceScatter:
      return block_of(sum_below(collective, size_of(collective)), member, collective.count);
  }
  return {};
}

}  // namespace sluice::sim
