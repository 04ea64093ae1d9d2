#include "mpi/objects/datatype/type_builder.h"

#include <algorithm>

namespace sluice::mpi {
namespace {

[[noreturn]] void fail_too_large() { fail(MPI_ERR_ARG, "the datatype is too large"); }

MPI_Aint checked_sum(MPI_Aint a, MPI_Aint b, MPI_Aint c = 0) {
  MPI_Aint sum = 0;
  if (__builtin_add_overflow(a, b, &sum) || __builtin_add_overflow(sum, c, &sum)) fail_too_large();
  return sum;
}

}  // namespace

MPI_Aint checked_product(MPI_Aint a, MPI_Aint b) {
  MPI_Aint product = 0;
  if (__builtin_mul_overflow(a, b, &product)) fail_too_large();
  return product;
}

void TypeBuilder::Bound::offer(MPI_Aint other, bool other_is_set) {
  if (is_set && !other_is_set) return;
  if (!place || other_is_set != is_set || (direction < 0 ? other < *place : other > *place)) {
    place = other;
  }
  is_set = other_is_set;
}

void TypeBuilder::add(const Datatype& type, MPI_Aint length, MPI_Aint displacement, MPI_Aint blocks,
                      MPI_Aint stride) {
  place(type.shape(), length, displacement, blocks, stride);
  if (length > 0 && blocks > 0 && type.size() > 0) add_to_signature(type, length * blocks);
}

void TypeBuilder::place(const TypeShape& item, MPI_Aint length, MPI_Aint displacement,
                        MPI_Aint blocks, MPI_Aint stride) {
  check_count(blocks);
  if (length < 0) fail(MPI_ERR_ARG, "block length {} is negative", length);
  const std::uint64_t size = item.map.bytes();
  const MPI_Aint count = checked_product(length, blocks);
  const bool has_bounds = size > 0 || item.lower_bound_is_set || item.upper_bound_is_set;
  if (count == 0 || !has_bounds) return;

  // Where the lowest and the highest items begin. Extents and strides may be negative.
  const MPI_Aint along_block = checked_product(length - 1, item.extent);
  const MPI_Aint across = checked_product(blocks - 1, stride);
  const MPI_Aint low = checked_sum(displacement, std::min(along_block, 0L), std::min(across, 0L));
  const MPI_Aint high = checked_sum(displacement, std::max(along_block, 0L), std::max(across, 0L));
  lower_.offer(checked_sum(low, item.lower_bound), item.lower_bound_is_set);
  upper_.offer(checked_sum(high, item.lower_bound, item.extent), item.upper_bound_is_set);
  if (size == 0) return;

  true_lower_.offer(checked_sum(low, item.true_lower_bound));
  true_upper_.offer(checked_sum(high, item.true_lower_bound, item.true_extent));
  if (shape_.map.bytes() + checked_product(count, size) > kLongestStream) fail_too_large();
  TypeMap all = item.map.repeated(length, item.extent);
  if (blocks > 1) all = all.repeated(blocks, stride);
  shape_.map.append(all, displacement);
  shape_.alignment = std::max(shape_.alignment, item.alignment);
}

void TypeBuilder::add_to_signature(const Datatype& type, std::uint64_t count) {
  std::vector<TypeShape::Part>& parts = shape_.signature;
  const bool is_uniform = parts.empty() || shape_.element == type.element();
  shape_.element = is_uniform ? type.element() : MPI_DATATYPE_NULL;
  shape_.basic_values += count * type.shape().basic_values;
  if (parts.empty() || &*parts.back().type != &type) parts.push_back({type, 0});
  parts.back().count += count;
}

void TypeBuilder::set_bounds(MPI_Aint lower_bound, MPI_Aint extent) {
  lower_ = {-1, lower_bound, true};
  upper_ = {+1, checked_sum(lower_bound, extent), true};
}

void TypeBuilder::pad_like_a_struct() {
  const MPI_Aint excess = (upper_.get() - lower_.get()) % shape_.alignment;
  if (excess > 0 && !upper_.is_set) upper_.place = upper_.get() + shape_.alignment - excess;
}

TypeShape TypeBuilder::finish() {
  // One loop, which types built on this one can share.
  if (!shape_.map.is_one_loop()) shape_.map = shape_.map.repeated(1, 0);
  // As in MPICH, MPI_LB alone does not move the upper bound of a type with no data.
  if (shape_.signature.empty() && !upper_.is_set) upper_.place.reset();
  shape_.lower_bound = lower_.get();
  shape_.extent = upper_.get() - lower_.get();
  shape_.lower_bound_is_set = lower_.is_set;
  shape_.upper_bound_is_set = upper_.is_set;
  shape_.true_lower_bound = true_lower_.get();
  shape_.true_extent = true_upper_.get() - true_lower_.get();
  return std::move(shape_);
}

void TypeBuilder::place_slice(const TypeShape& item, const ArraySlice& slice) {
  const auto bytes = [&](MPI_Aint items) { return checked_product(items, item.extent); };
  const MPI_Aint slack = slice.size - slice.start - slice.length;
  const MPI_Aint whole_blocks = slack < 0 || slice.size == 0 ? 0 : slack / slice.period + 1;
  const MPI_Aint cut_block = slice.start + whole_blocks * slice.period;
  place(item, slice.length, bytes(slice.start), whole_blocks, bytes(slice.period));
  if (cut_block < slice.size) place(item, slice.size - cut_block, bytes(cut_block), 1, 0);
  set_bounds(0, bytes(slice.size));
}

TypeShape TypeBuilder::array_shape(const Datatype& item, std::span<const ArraySlice> slices) {
  TypeBuilder builder;
  builder.place_slice(item.shape(), slices.front());
  for (const ArraySlice& slice : slices.subspan(1)) {
    const TypeShape inner = builder.finish();
    builder = {};
    builder.place_slice(inner, slice);
  }
  const std::uint64_t bytes = builder.shape_.map.bytes();
  if (bytes > 0) builder.add_to_signature(item, bytes / item.size());
  return builder.finish();
}

}  // namespace sluice::mpi
