#include "files/plan/random_types.h"

#include <cstdlib>
#include <numeric>

namespace files {
namespace {

using enum Constructor;

constexpr Int kMostLeaves = 48;
constexpr Int kWidestInLeaves = 200;

Int round_down(Int value, Int grain) { return value - (value % grain + grain) % grain; }
Int round_up(Int value, Int grain) { return -round_down(-value, grain); }

}  // namespace

Basic random_basic(Random& random) {
  using enum Basic;
  return random.pick({kByte, kChar, kWchar, kShort, kInt, kInt, kLong, kLong, kUnsignedLong,
                      kLongLong, kFloat, kDouble, kDoubleComplex});
}

TypePtr TypeMaker::make(Int depth) {
  if (depth == 0) return random.pick(leaves);
  TypePtr part = make(depth - 1);
  if (part->layout(representation).extent() <= 0 && part->layout(representation).size > 0) {
    return random.one_in(2) ? part : with_agreed_bounds(contiguous(2, part));
  }
  const Constructor constructor =
      random.pick({kContiguous, kVector, kHvector, kIndexed, kHindexed, kIndexedBlock,
                   kHindexedBlock, kStruct, kSubarray, kDarray, kResized, kDup});
  TypePtr type = with_agreed_bounds(share(draw(constructor, part, depth)));
  const Layout& layout = type->layout(representation);
  const Layout& leaf = leaves[0]->layout(representation);
  const bool too_big = layout.elements > kMostLeaves * leaf.elements ||
                       layout.extent() > kWidestInLeaves * std::max<Int>(leaf.extent(), 4);
  return too_big || (layout.size == 0 && !(odd && random.one_in(2))) ? part : type;
}

TypePtr TypeMaker::distributed_array(Int process, Int processes) {
  Type type{.constructor = kDarray, .parts = {leaves[0]}, .process = process};
  draw_darray(type, processes);
  return share(std::move(type));
}

TypePtr TypeMaker::with_agreed_bounds(const TypePtr& type) {
  const Layout& layout = type->layout(representation);
  if (!layout.bounds_are_disputed) return type;
  const Int lower = round_down(std::min<Int>(layout.true_lower, 0), grain);
  return resized(type, lower, round_up(layout.true_upper, grain) - lower);
}

Type TypeMaker::draw(Constructor constructor, const TypePtr& part, Int depth) {
  Type type{.constructor = constructor, .parts = {part}};
  type.large_count_form = odd && constructor != kDup && random.one_in(6);
  switch (constructor) {
    case kContiguous:
      type.count = draw_length();
      break;
    case kVector:
    case kHvector:
      draw_stride(type);
      break;
    case kStruct:
      for (Int more = random.below(3); more > 0; --more)
        type.parts.push_back(make(random.below(depth)));
      random.shuffle(type.parts);
      [[fallthrough]];
    case kIndexed:
    case kHindexed:
    case kIndexedBlock:
    case kHindexedBlock:
      draw_blocks(type);
      break;
    case kSubarray:
      draw_subarray(type);
      break;
    case kDarray: {
      const Int processes = random.pick({1, 2, 3, 4, 6});
      type.process = random.below(processes);
      draw_darray(type, processes);
      break;
    }
    case kResized:
      draw_bounds(type);
      break;
    default:
      break;
  }
  return type;
}

Int TypeMaker::draw_length() {
  return odd && random.one_in(12) ? 0 : random.pick({1, 1, 2, 2, 3, 4});
}

Int TypeMaker::draw_gap() {
  return may_overlap && random.one_in(3) ? -1 : random.pick({0, 0, 1, 1, 2, 5});
}

void TypeMaker::draw_stride(Type& type) {
  type.count = draw_length();
  type.length = draw_length();
  const Int extent = type.parts[0]->layout(representation).extent();
  type.stride = type.constructor == kVector
                    ? type.length + draw_gap()
                    : round_up(type.length * extent, grain) + draw_gap() * grain;
  if (odd && !ascending && random.one_in(4)) type.stride = -type.stride;
}

void TypeMaker::draw_blocks(Type& type) {
  const Constructor how = type.constructor;
  const bool in_bytes = how != kIndexed && how != kIndexedBlock;
  const bool equal_lengths = how == kIndexedBlock || how == kHindexedBlock;
  const Int blocks = how == kStruct ? std::ssize(type.parts) : draw_length();
  type.length = draw_length();
  type.lengths.resize(blocks);
  type.displacements.resize(blocks);

  Ints order(blocks);
  std::iota(order.begin(), order.end(), 0);
  if (!ascending && random.one_in(2)) random.shuffle(order);
  const Int step = in_bytes ? grain : 1;
  Int next = step * (odd && !ascending && random.one_in(4) ? -random.below(12)
                                                           : random.pick({0, 0, 1, 3}));
  for (Int i : order) {
    const Layout& part = type.parts[how == kStruct ? i : 0]->layout(representation);
    type.lengths[i] = equal_lengths ? type.length : draw_length();
    type.displacements[i] = next - (how == kStruct ? round_down(part.lower, grain) : 0);
    next += in_bytes ? round_up(type.lengths[i] * std::abs(part.extent()), grain) : type.lengths[i];
    next += step * draw_gap();
    // An empty block has no place in the type map, so it may claim to be anywhere.
    if (type.lengths[i] == 0 && random.one_in(2)) type.displacements[i] = step * random.below(20);
  }
}

void TypeMaker::draw_subarray(Type& type) {
  type.fortran_order = random.one_in(2);
  const bool one_element = random.one_in(4);
  type.dimensions.resize(random.between(1, 3));
  for (Dimension& dimension : type.dimensions) {
    dimension.size = random.between(1, 4);
    dimension.subsize = one_element ? 1 : random.between(1, dimension.size);
    dimension.start = random.between(0, dimension.size - dimension.subsize);
  }
}

void TypeMaker::draw_darray(Type& type, Int processes) {
  using enum Distribution;
  type.fortran_order = random.one_in(2);
  type.dimensions.resize(random.between(1, 3));
  for (Int factor = 2; processes > 1; ++factor) {
    for (; processes % factor == 0; processes /= factor) {
      type.dimensions[random.below(type.dimensions.size())].processes *= factor;
    }
  }
  for (Dimension& dimension : type.dimensions) {
    dimension.size = random.between(odd ? 1 : 2 * dimension.processes, 2 * dimension.processes + 2);
    dimension.distribution =
        dimension.processes == 1 && random.one_in(2) ? kNone : random.pick({kBlock, kCyclic});
    if (dimension.distribution == kNone || random.one_in(2)) continue;
    const Int least_block = (dimension.size + dimension.processes - 1) / dimension.processes;
    dimension.block = (dimension.distribution == kBlock ? least_block : 1) + random.below(3);
  }
}

void TypeMaker::draw_bounds(Type& type) {
  const Layout& part = type.parts[0]->layout(representation);
  type.lower = round_down(
      odd && random.one_in(2) ? part.true_lower : std::min<Int>(part.true_lower, 0), grain);
  if (odd && !ascending && random.one_in(3)) type.lower -= grain * random.below(4);
  type.extent =
      std::max<Int>(0, round_up(part.true_upper, grain) + grain * draw_gap() - type.lower);
  if (!odd) return;
  // The data need not lie between the bounds.
  if (random.one_in(6)) type.lower += grain * random.between(1, 3);
  if (!ascending && random.one_in(8)) type.extent = -type.extent;
  if (!ascending && random.one_in(8)) type.extent = grain * random.below(9);
}

}  // namespace files
