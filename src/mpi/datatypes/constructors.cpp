// Making and freeing datatypes.
#include <algorithm>

#include "mpi/entry.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

// Takes a constructor's arguments in the order in which MPI_Type_get_contents lists them. It lists
// the wide ones as addresses for an int constructor, and as large counts for a _c constructor.
class Recorder {
 public:
  Recorder(int combiner, bool has_large_counts)
      : wide_values_(has_large_counts ? recipe_.large_counts : recipe_.addresses) {
    recipe_.combiner = combiner;
  }

  int note(int value) { return recipe_.integers.emplace_back(value); }
  MPI_Aint note(MPI_Aint value) { return wide_values_.emplace_back(value); }
  Datatype& note_type(MPI_Datatype handle) {
    return *recipe_.types.emplace_back(Datatype::from(handle));
  }
  void note_count(auto count) { check_count(note(count)); }

  template <class Value>
  void note(const Value* values, MPI_Count count, const char* what) {
    for (const Value value : required_array(values, count, what)) note(value);
  }

  TypeRecipe finish() { return std::move(recipe_); }

 private:
  TypeRecipe recipe_;
  std::vector<MPI_Aint>& wide_values_;
};

template <class Count>
int create_type(const char* function, int combiner, MPI_Datatype* result,
                FunctionRef<TypeShape(Recorder&)> describe) {
  return enter(function, [&] {
    required(result, "new datatype");
    Recorder arguments(combiner, std::is_same_v<Count, MPI_Count>);
    TypeShape shape = describe(arguments);
    *result = Datatype::create(std::move(shape), arguments.finish())->give_to_program();
  });
}

// The constructors with an H in their names measure distances in bytes, and the others in items.
MPI_Aint in_bytes(MPI_Aint distance, int combiner, const Datatype& item) {
  const bool is_in_bytes = combiner == MPI_COMBINER_HVECTOR || combiner == MPI_COMBINER_HINDEXED ||
                           combiner == MPI_COMBINER_HINDEXED_BLOCK;
  return is_in_bytes ? distance : checked_product(distance, item.extent());
}

template <class Count, class Distance>
int create_vector(const char* function, int combiner, Count count, Count length, Distance stride,
                  MPI_Datatype old, MPI_Datatype* result) {
  return create_type<Count>(function, combiner, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(length);
    arguments.note(stride);
    const Datatype& item = arguments.note_type(old);
    TypeBuilder builder;
    builder.add(item, length, 0, count, in_bytes(stride, combiner, item));
    return builder.finish();
  });
}

// The blocks have either a length each, or the same one.
enum class Lengths : std::uint8_t { kEach, kSame };

template <class Count, class Distance>
int create_indexed(const char* function, int combiner, Count count, Lengths kind,
                   const Count* lengths, const Distance* displacements, MPI_Datatype old,
                   MPI_Datatype* result) {
  return create_type<Count>(function, combiner, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(lengths, kind == Lengths::kEach ? count : 1, "block lengths");
    arguments.note(displacements, count, "displacements");
    const Datatype& item = arguments.note_type(old);
    TypeBuilder builder;
    for (Count block = 0; block < count; ++block) {
      builder.add(item, lengths[kind == Lengths::kEach ? block : 0],
                  in_bytes(displacements[block], combiner, item));
    }
    return builder.finish();
  });
}

TypeShape array_in_order(int order, const Datatype& item, std::vector<ArraySlice> slices) {
  if (slices.empty()) fail(MPI_ERR_DIMS, "an array needs a dimension");
  if (order != MPI_ORDER_C && order != MPI_ORDER_FORTRAN)
    fail(MPI_ERR_ARG, "{} is not an order", order);
  if (order == MPI_ORDER_C) std::ranges::reverse(slices);
  return array_shape(item, slices);
}

ArraySlice dealt_slice(MPI_Aint size, int distribution, MPI_Aint length, int processes,
                       int position) {
  if (size <= 0) fail(MPI_ERR_ARG, "a dimension has size {}", size);
  if (distribution == MPI_DISTRIBUTE_NONE) {
    if (processes != 1) fail(MPI_ERR_ARG, "an undistributed dimension has {} processes", processes);
    return {size, 0, size, size};
  }
  const bool is_cyclic = distribution == MPI_DISTRIBUTE_CYCLIC;
  if (!is_cyclic && distribution != MPI_DISTRIBUTE_BLOCK) {
    fail(MPI_ERR_ARG, "{} is not a distribution", distribution);
  }
  const MPI_Aint least = is_cyclic ? 1 : (size - 1) / processes + 1;
  if (length == MPI_DISTRIBUTE_DFLT_DARG) length = least;
  if (length < least) fail(MPI_ERR_ARG, "blocks of {} cannot cover the array", length);
  return {size, checked_product(position, length), length, checked_product(processes, length)};
}

template <class Count>
int create_struct(const char* function, Count count, const Count lengths[],
                  const MPI_Aint displacements[], const MPI_Datatype types[],
                  MPI_Datatype* result) {
  return create_type<Count>(function, MPI_COMBINER_STRUCT, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(lengths, count, "block lengths");
    arguments.note(displacements, count, "displacements");
    required_array(types, count, "datatypes");
    TypeBuilder builder;
    for (Count field = 0; field < count; ++field) {
      builder.add(arguments.note_type(types[field]), lengths[field], displacements[field]);
    }
    builder.pad_like_a_struct();
    return builder.finish();
  });
}

template <class Count>
int create_subarray(const char* function, int dimensions, const Count sizes[],
                    const Count lengths[], const Count starts[], int order, MPI_Datatype old,
                    MPI_Datatype* result) {
  return create_type<Count>(function, MPI_COMBINER_SUBARRAY, result, [&](Recorder& arguments) {
    arguments.note(dimensions);
    for (const Count* values : {sizes, lengths, starts})
      arguments.note(values, dimensions, "sizes and starts");
    std::vector<ArraySlice> slices;
    for (int axis = 0; axis < dimensions; ++axis) {
      const ArraySlice slice{sizes[axis], starts[axis], lengths[axis], sizes[axis]};
      if (slice.size <= 0 || slice.start < 0 || slice.length < 0 ||
          slice.length > slice.size - slice.start) {
        fail(MPI_ERR_ARG, "the subarray is not inside the array in dimension {}", axis);
      }
      slices.push_back(slice);
    }
    return array_in_order(arguments.note(order), arguments.note_type(old), std::move(slices));
  });
}

template <class Count>
int create_darray(const char* function, int size, int rank, int dimensions, const Count sizes[],
                  const int distributions[], const int lengths[], const int processes[], int order,
                  MPI_Datatype old, MPI_Datatype* result) {
  return create_type<Count>(function, MPI_COMBINER_DARRAY, result, [&](Recorder& arguments) {
    for (const int value : {size, rank, dimensions}) arguments.note(value);
    arguments.note(sizes, dimensions, "sizes");
    for (const int* values : {distributions, lengths, processes}) {
      arguments.note(values, dimensions, "distributions");
    }
    if (rank < 0 || rank >= size) fail(MPI_ERR_RANK, "rank {} is not below {}", rank, size);
    std::vector<ArraySlice> slices;
    int step = size;  // between neighbours along the axis
    for (int axis = 0; axis < dimensions; ++axis) {
      const int along = processes[axis];
      if (along <= 0 || step % along != 0 || (axis == dimensions - 1 && step != along)) {
        fail(MPI_ERR_ARG, "the grid does not have {} processes", size);
      }
      step /= along;
      slices.push_back(
          dealt_slice(sizes[axis], distributions[axis], lengths[axis], along, rank / step % along));
    }
    return array_in_order(arguments.note(order), arguments.note_type(old), std::move(slices));
  });
}

}  // namespace

SLUICE_MPI_AND_C(Type_contiguous, (Count count, MPI_Datatype old, MPI_Datatype* result), {
  return create_type<Count>(__func__, MPI_COMBINER_CONTIGUOUS, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    TypeBuilder builder;
    builder.add(arguments.note_type(old), count, 0);
    return builder.finish();
  });
})

SLUICE_MPI_AND_C(
    Type_vector, (Count count, Count length, Count stride, MPI_Datatype old, MPI_Datatype* result),
    { return create_vector(__func__, MPI_COMBINER_VECTOR, count, length, stride, old, result); })

SLUICE_MPI_AND_C(
    Type_create_hvector,
    (Count count, Count length, MPI_Aint stride, MPI_Datatype old, MPI_Datatype* result),
    { return create_vector(__func__, MPI_COMBINER_HVECTOR, count, length, stride, old, result); })

SLUICE_MPI_AND_C(Type_indexed,
                 (Count count, const Count lengths[], const Count displacements[], MPI_Datatype old,
                  MPI_Datatype* result),
                 {
                   return create_indexed(__func__, MPI_COMBINER_INDEXED, count, Lengths::kEach,
                                         lengths, displacements, old, result);
                 })

SLUICE_MPI_AND_C(Type_create_hindexed,
                 (Count count, const Count lengths[], const MPI_Aint displacements[],
                  MPI_Datatype old, MPI_Datatype* result),
                 {
                   return create_indexed(__func__, MPI_COMBINER_HINDEXED, count, Lengths::kEach,
                                         lengths, displacements, old, result);
                 })

SLUICE_MPI_AND_C(Type_create_indexed_block,
                 (Count count, Count length, const Count displacements[], MPI_Datatype old,
                  MPI_Datatype* result),
                 {
                   return create_indexed(__func__, MPI_COMBINER_INDEXED_BLOCK, count,
                                         Lengths::kSame, &length, displacements, old, result);
                 })

SLUICE_MPI_AND_C(Type_create_hindexed_block,
                 (Count count, Count length, const MPI_Aint displacements[], MPI_Datatype old,
                  MPI_Datatype* result),
                 {
                   return create_indexed(__func__, MPI_COMBINER_HINDEXED_BLOCK, count,
                                         Lengths::kSame, &length, displacements, old, result);
                 })

SLUICE_MPI_AND_C(Type_create_struct,
                 (Count count, const Count lengths[], const MPI_Aint displacements[],
                  const MPI_Datatype types[], MPI_Datatype* result),
                 { return create_struct(__func__, count, lengths, displacements, types, result); })

SLUICE_MPI_AND_C(Type_create_subarray,
                 (int dimensions, const Count sizes[], const Count lengths[], const Count starts[],
                  int order, MPI_Datatype old, MPI_Datatype* result),
                 {
                   return create_subarray(__func__, dimensions, sizes, lengths, starts, order, old,
                                          result);
                 })

SLUICE_MPI_AND_C(Type_create_darray,
                 (int size, int rank, int dimensions, const Count sizes[],
                  const int distributions[], const int lengths[], const int processes[], int order,
                  MPI_Datatype old, MPI_Datatype* result),
                 {
                   return create_darray(__func__, size, rank, dimensions, sizes, distributions,
                                        lengths, processes, order, old, result);
                 })

SLUICE_MPI_AND_C(Type_create_resized,
                 (MPI_Datatype old, MPI_Aint lower_bound, MPI_Aint extent, MPI_Datatype* result), {
                   return create_type<Count>(__func__, MPI_COMBINER_RESIZED, result,
                                             [&](Recorder& arguments) {
                                               arguments.note(lower_bound);
                                               arguments.note(extent);
                                               TypeBuilder builder;
                                               builder.add(arguments.note_type(old), 1, 0);
                                               builder.set_bounds(lower_bound, extent);
                                               return builder.finish();
                                             });
                 })

SLUICE_MPI(Type_dup)(MPI_Datatype old, MPI_Datatype* result) {
  return enter(__func__, [&] {
    Datatype& original = Datatype::from(old);
    required(result, "new datatype") = MPI_DATATYPE_NULL;
    const Ref<Datatype> copy =
        Datatype::create(original.shape(), TypeRecipe{MPI_COMBINER_DUP, {}, {}, {original}});
    if (original.is_committed()) copy->commit();
    original.attributes.copy_to(old, copy->attributes);
    *result = copy->give_to_program();
  });
}

SLUICE_MPI(Type_commit)(MPI_Datatype* handle) {
  return enter(__func__, [&] { Datatype::from(required(handle, "datatype")).commit(); });
}

SLUICE_MPI(Type_free)(MPI_Datatype* handle) {
  return enter(__func__, [&] {
    Datatype& type = Datatype::from(required(handle, "datatype"));
    if (type.is_predefined()) fail(MPI_ERR_TYPE, "a predefined datatype cannot be freed");
    if (type.is_used_by_program_alone()) type.attributes.clear(*handle);
    type.take_from_program(*handle, MPI_ERR_TYPE);
  });
}

}  // namespace sluice::mpi
