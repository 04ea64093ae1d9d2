#include "mpi/datatypes/recipe_shape.h"

#include <algorithm>

#include "base/check.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

// Gives back a constructor's arguments in order. A large-count constructor has its counts and its
// addresses in one list, and an int constructor has its counts among the integers.
class Arguments {
 public:
  explicit Arguments(const TypeRecipe& recipe)
      : has_large_counts_(!recipe.large_counts.empty()),
        integers_(recipe.integers),
        wide_values_(has_large_counts_ ? recipe.large_counts : recipe.addresses) {}

  int integer() { return next(integers_); }
  MPI_Aint address() { return next(wide_values_); }
  MPI_Aint count() { return has_large_counts_ ? address() : integer(); }

  // These pass over an array, and return a reader that stands at its start.
  Arguments integers(MPI_Aint length) { return skip(integers_, length); }
  Arguments counts(MPI_Aint length) {
    return has_large_counts_ ? skip(wide_values_, length) : integers(length);
  }

 private:
  template <class Value>
  Value next(std::span<const Value>& values) {
    const Value* first = values.data();
    skip(values, 1);
    return *first;
  }
  Arguments skip(auto& values, std::size_t length) {
    SLUICE_CHECK(length <= values.size());
    const Arguments before = *this;
    values = values.subspan(length);
    return before;
  }

  bool has_large_counts_;
  std::span<const int> integers_;
  std::span<const MPI_Aint> wide_values_;
};

// Structs, and the constructors with an H in their names, measure distances in bytes. The others
// measure them in items.
MPI_Aint next_distance(Arguments& arguments, int combiner, const Datatype& item) {
  const bool is_in_items = combiner == MPI_COMBINER_VECTOR || combiner == MPI_COMBINER_INDEXED ||
                           combiner == MPI_COMBINER_INDEXED_BLOCK;
  return is_in_items ? checked_product(arguments.count(), item.extent()) : arguments.address();
}

void add_blocks(TypeBuilder& builder, Arguments& arguments, int combiner,
                std::span<const Ref<Datatype>> types) {
  const bool has_one_length =
      combiner == MPI_COMBINER_INDEXED_BLOCK || combiner == MPI_COMBINER_HINDEXED_BLOCK;
  const MPI_Aint blocks = arguments.count();
  Arguments lengths = arguments.counts(has_one_length ? 1 : blocks);
  MPI_Aint length = 0;
  for (MPI_Aint block = 0; block < blocks; ++block) {
    const Datatype& item = *types[combiner == MPI_COMBINER_STRUCT ? block : 0];
    if (block == 0 || !has_one_length) length = lengths.count();
    builder.add(item, length, next_distance(arguments, combiner, item));
  }
}

TypeShape array_in_order(int order, const Datatype& item, std::vector<ArraySlice> slices) {
  if (slices.empty()) fail(MPI_ERR_DIMS, "an array needs a dimension");
  if (order != MPI_ORDER_C && order != MPI_ORDER_FORTRAN)
    fail(MPI_ERR_ARG, "{} is not an order", order);
  if (order == MPI_ORDER_C) std::ranges::reverse(slices);
  return TypeBuilder::array_shape(item, slices);
}

ArraySlice dealt_slice(MPI_Aint size, int distribution, MPI_Aint length, int processes,
                       int position) {
  if (size < 0) fail(MPI_ERR_ARG, "a dimension has size {}", size);
  if (distribution == MPI_DISTRIBUTE_NONE) {
    if (processes != 1) fail(MPI_ERR_ARG, "an undistributed dimension has {} processes", processes);
    return {size, 0, size, size};
  }
  const bool is_cyclic = distribution == MPI_DISTRIBUTE_CYCLIC;
  if (!is_cyclic && distribution != MPI_DISTRIBUTE_BLOCK) {
    fail(MPI_ERR_ARG, "{} is not a distribution", distribution);
  }
  const MPI_Aint least = is_cyclic || size == 0 ? 1 : (size - 1) / processes + 1;
  if (length == MPI_DISTRIBUTE_DFLT_DARG) length = least;
  if (length < least) fail(MPI_ERR_ARG, "blocks of {} cannot cover the array", length);
  return {size, checked_product(position, length), length, checked_product(processes, length)};
}

TypeShape subarray_shape(Arguments& arguments, const Datatype& item) {
  const int dimensions = arguments.integer();
  Arguments sizes = arguments.counts(dimensions);
  Arguments lengths = arguments.counts(dimensions);
  std::vector<ArraySlice> slices;
  for (int axis = 0; axis < dimensions; ++axis) {
    const MPI_Aint size = sizes.count();
    slices.push_back({size, arguments.count(), lengths.count(), size});
  }
  // An empty subarray may start anywhere, as a rank's does when the rows run out before its turn.
  const bool is_empty = std::ranges::count(slices, 0, &ArraySlice::length) > 0;
  for (int axis = 0; axis < dimensions; ++axis) {
    ArraySlice& slice = slices[axis];
    if (slice.size < 0 || slice.start < 0 || slice.length < 0 ||
        (!is_empty && slice.length > slice.size - slice.start)) {
      fail(MPI_ERR_ARG, "the subarray is not inside the array in dimension {}", axis);
    }
    if (is_empty) slice.start = slice.length = 0;
  }
  return array_in_order(arguments.integer(), item, std::move(slices));
}

TypeShape darray_shape(Arguments& arguments, const Datatype& item) {
  const int size = arguments.integer();
  const int rank = arguments.integer();
  const int dimensions = arguments.integer();
  Arguments sizes = arguments.counts(dimensions);
  Arguments distributions = arguments.integers(dimensions);
  Arguments lengths = arguments.integers(dimensions);
  if (rank < 0 || rank >= size) fail(MPI_ERR_RANK, "rank {} is not below {}", rank, size);
  std::vector<ArraySlice> slices;
  int step = size;  // between neighbours along the axis
  for (int axis = 0; axis < dimensions; ++axis) {
    const int along = arguments.integer();
    if (along <= 0 || step % along != 0 || (axis == dimensions - 1 && step != along)) {
      fail(MPI_ERR_ARG, "the grid does not have {} processes", size);
    }
    step /= along;
    slices.push_back(dealt_slice(sizes.count(), distributions.integer(), lengths.integer(), along,
                                 rank / step % along));
  }
  return array_in_order(arguments.integer(), item, std::move(slices));
}

}  // namespace

TypeShape shape_of(const TypeRecipe& recipe, std::span<const Ref<Datatype>> types,
                   Padding padding) {
  Arguments arguments(recipe);
  TypeBuilder builder;
  switch (recipe.combiner) {
    case MPI_COMBINER_DUP:
      return types[0]->shape();
    case MPI_COMBINER_SUBARRAY:
      return subarray_shape(arguments, *types[0]);
    case MPI_COMBINER_DARRAY:
      return darray_shape(arguments, *types[0]);
    case MPI_COMBINER_CONTIGUOUS:
      builder.add(*types[0], arguments.count(), 0);
      break;
    case MPI_COMBINER_VECTOR:
    case MPI_COMBINER_HVECTOR: {
      const MPI_Aint blocks = arguments.count();
      const MPI_Aint length = arguments.count();
      builder.add(*types[0], length, 0, blocks,
                  next_distance(arguments, recipe.combiner, *types[0]));
      break;
    }
    case MPI_COMBINER_RESIZED: {
      const MPI_Aint lower_bound = arguments.address();
      builder.add(*types[0], 1, 0);
      builder.set_bounds(lower_bound, arguments.address());
      break;
    }
    case MPI_COMBINER_STRUCT:
      add_blocks(builder, arguments, recipe.combiner, types);
      if (padding == Padding::kOfStructs) builder.pad_like_a_struct();
      break;
    default:
      add_blocks(builder, arguments, recipe.combiner, types);
  }
  if (padding == Padding::kOfAll) builder.pad_like_a_struct();
  return builder.finish();
}

}  // namespace sluice::mpi
