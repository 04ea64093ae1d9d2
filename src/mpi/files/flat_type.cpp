#include "mpi/files/flat_type.h"

#include <algorithm>

#include "mpi/datatypes/external32.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

// A TypeBuilder that lists the runs too.
class FlatBuilder {
 public:
  void add(const FlatType& item, MPI_Aint length, MPI_Aint displacement, MPI_Aint blocks = 1,
           MPI_Aint stride = 0) {
    const Datatype& type = *item.in_file;
    shape.add(type, length, displacement, blocks, stride);
    if (item.runs.empty() || length == 0) return;
    for (MPI_Aint block = 0; block < blocks; ++block) {
      const MPI_Aint start = displacement + block * stride;
      if (type.is_contiguous()) {
        append({start + item.runs.front().place, length * type.extent()});
        continue;
      }
      for (MPI_Aint i = 0; i < length; ++i) {
        for (const Run& run : item.runs) append({start + i * type.extent() + run.place, run.bytes});
      }
    }
  }

  FlatType finish() { return {std::move(runs_), *Datatype::create(shape.finish())}; }

  TypeBuilder shape;

 private:
  void append(const Run& run) {
    if (!runs_.empty() && runs_.back().place + runs_.back().bytes == run.place) {
      runs_.back().bytes += run.bytes;
    } else {
      runs_.push_back(run);
    }
  }

  std::vector<Run> runs_;
};

// A constructor's numbers, in the order of its int form.
std::vector<MPI_Aint> arguments_of(const TypeRecipe& recipe) {
  std::vector<MPI_Aint> all(recipe.integers.begin(), recipe.integers.end());
  int before_large_counts = recipe.combiner == MPI_COMBINER_SUBARRAY ? 1 : 0;
  if (recipe.combiner == MPI_COMBINER_DARRAY) before_large_counts = 3;
  all.insert(all.begin() + before_large_counts, recipe.large_counts.begin(),
             recipe.large_counts.end());
  all.insert(all.end(), recipe.addresses.begin(), recipe.addresses.end());
  return all;
}

std::vector<ArraySlice> slices_of(int combiner, std::span<const MPI_Aint> arguments) {
  const bool is_dealt = combiner == MPI_COMBINER_DARRAY;
  const std::span array = arguments.subspan(is_dealt ? 2 : 0);
  const MPI_Aint dimensions = array[0];
  MPI_Aint step = arguments[0];  // between neighbours along the axis
  std::vector<ArraySlice> slices;
  for (MPI_Aint axis = 0; axis < dimensions; ++axis) {
    const auto column = [&](int number) { return array[1 + number * dimensions + axis]; };
    const MPI_Aint size = column(0);
    if (!is_dealt) {
      slices.push_back({size, column(2), column(1), size});
      continue;
    }
    const MPI_Aint processes = column(3);
    MPI_Aint length = column(1) == MPI_DISTRIBUTE_NONE ? size : column(2);
    if (length == MPI_DISTRIBUTE_DFLT_DARG) {
      length = column(1) == MPI_DISTRIBUTE_CYCLIC ? 1 : (size - 1) / processes + 1;
    }
    step /= processes;
    slices.push_back({size, arguments[1] / step % processes * length, length, processes * length});
  }
  if (arguments.back() == MPI_ORDER_C) std::ranges::reverse(slices);
  return slices;
}

FlatType flatten_array(FlatType item, std::span<const ArraySlice> slices) {
  for (const ArraySlice& slice : slices) {
    const MPI_Aint extent = item.in_file->extent();
    FlatBuilder builder;
    for (MPI_Aint at = slice.start; at < slice.size; at += slice.period) {
      builder.add(item, std::min(slice.length, slice.size - at), at * extent);
    }
    builder.shape.set_bounds(0, slice.size * extent);
    item = builder.finish();
  }
  return item;
}

// It is a basic type, or a pair of them.
FlatType flatten_named(const Datatype& type, Representation representation) {
  if (type.size() == 0) return {{}, type};
  if (representation == Representation::kExternal32) {
    FlatBuilder builder;
    const auto bytes = static_cast<MPI_Aint>(external32::size_of(type));
    builder.add({{{0, 1}}, Datatype::from(MPI_BYTE)}, bytes, 0);
    return builder.finish();
  }
  const auto bytes = static_cast<MPI_Offset>(type.size());
  if (type.true_extent() == bytes) return {{{0, bytes}}, type};
  const auto index_bytes = static_cast<MPI_Offset>(type.shape().signature.back().type->size());
  return {{{0, bytes - index_bytes}, {type.true_extent() - index_bytes, index_bytes}}, type};
}

}  // namespace

FlatType flatten(const Datatype& type, Representation representation) {
  const TypeRecipe& recipe = type.recipe();
  const int combiner = recipe.combiner;
  if (recipe.types.empty()) return flatten_named(type, representation);
  const std::vector<MPI_Aint> arguments = arguments_of(recipe);
  FlatType item = flatten(*recipe.types.front(), representation);
  const bool is_in_bytes = combiner == MPI_COMBINER_HVECTOR || combiner == MPI_COMBINER_HINDEXED ||
                           combiner == MPI_COMBINER_HINDEXED_BLOCK;
  const MPI_Aint unit = is_in_bytes ? 1 : item.in_file->extent();
  FlatBuilder builder;
  switch (combiner) {
    case MPI_COMBINER_DUP:
      return item;
    case MPI_COMBINER_SUBARRAY:
    case MPI_COMBINER_DARRAY:
      return flatten_array(std::move(item), slices_of(combiner, arguments));
    case MPI_COMBINER_RESIZED:
      builder.add(item, 1, 0);
      builder.shape.set_bounds(arguments[0], arguments[1]);
      break;
    case MPI_COMBINER_CONTIGUOUS:
      builder.add(item, arguments[0], 0);
      break;
    case MPI_COMBINER_VECTOR:
    case MPI_COMBINER_HVECTOR:
      builder.add(item, arguments[1], 0, arguments[0], arguments[2] * unit);
      break;
    case MPI_COMBINER_INDEXED:
    case MPI_COMBINER_HINDEXED:
      for (MPI_Aint i = 1; i <= arguments[0]; ++i) {
        builder.add(item, arguments[i], arguments[arguments[0] + i] * unit);
      }
      break;
    case MPI_COMBINER_INDEXED_BLOCK:
    case MPI_COMBINER_HINDEXED_BLOCK:
      for (MPI_Aint i = 0; i < arguments[0]; ++i) {
        builder.add(item, arguments[1], arguments[2 + i] * unit);
      }
      break;
    case MPI_COMBINER_STRUCT:
      for (MPI_Aint i = 1; i <= arguments[0]; ++i) {
        if (i > 1) item = flatten(*recipe.types[i - 1], representation);
        builder.add(item, arguments[i], arguments[arguments[0] + i]);
      }
      builder.shape.pad_like_a_struct();
      break;
    default:
      fail(MPI_ERR_TYPE, "a file cannot be viewed through a type of combiner {}", combiner);
  }
  return builder.finish();
}

}  // namespace sluice::mpi
