// Making and freeing datatypes.
#include <algorithm>

#include "mpi/entry.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

// Takes a constructor's arguments in the order in which MPI_Type_get_contents lists them.
class Recorder {
 public:
  explicit Recorder(int combiner) { recipe_.combiner = combiner; }

  int note(int value) { return recipe_.integers.emplace_back(value); }
  MPI_Aint note(MPI_Aint value) { return recipe_.addresses.emplace_back(value); }
  Datatype& note_type(MPI_Datatype handle) {
    return *recipe_.types.emplace_back(Datatype::from(handle));
  }
  void note_count(int count) { check_count(note(count)); }

  template <class Value>
  void note(const Value* values, int count, const char* what) {
    for (const Value value : required_array(values, count, what)) note(value);
  }

  TypeRecipe finish() { return std::move(recipe_); }

 private:
  TypeRecipe recipe_;
};

int create_type(const char* function, int combiner, MPI_Datatype* result,
                FunctionRef<TypeShape(Recorder&)> describe) {
  return enter(function, [&] {
    required(result, "new datatype");
    Recorder arguments(combiner);
    TypeShape shape = describe(arguments);
    *result = Datatype::create(std::move(shape), arguments.finish())->give_to_program();
  });
}

// A distance that is an int counts items, and one that is an MPI_Aint counts bytes.
MPI_Aint in_bytes(int items, const Datatype& type) { return checked_product(items, type.extent()); }
MPI_Aint in_bytes(MPI_Aint bytes, const Datatype& /*type*/) { return bytes; }

template <class Distance>
int create_vector(const char* function, int combiner, int count, int length, Distance stride,
                  MPI_Datatype old, MPI_Datatype* result) {
  return create_type(function, combiner, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(length);
    arguments.note(stride);
    const Datatype& item = arguments.note_type(old);
    TypeBuilder builder;
    builder.add(item, length, 0, count, in_bytes(stride, item));
    return builder.finish();
  });
}

// The blocks have either a length each, or the same one.
enum class Lengths : std::uint8_t { kEach, kSame };

template <class Distance>
int create_indexed(const char* function, int combiner, int count, Lengths kind, const int* lengths,
                   const Distance* displacements, MPI_Datatype old, MPI_Datatype* result) {
  return create_type(function, combiner, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(lengths, kind == Lengths::kEach ? count : 1, "block lengths");
    arguments.note(displacements, count, "displacements");
    const Datatype& item = arguments.note_type(old);
    TypeBuilder builder;
    for (int block = 0; block < count; ++block) {
      builder.add(item, lengths[kind == Lengths::kEach ? block : 0],
                  in_bytes(displacements[block], item));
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
  const MPI_Aint least = is_cyclic ? 1 : (size + processes - 1) / processes;
  if (length == MPI_DISTRIBUTE_DFLT_DARG) length = least;
  if (length < least) fail(MPI_ERR_ARG, "blocks of {} cannot cover the array", length);
  return {size, position * length, length, processes * length};
}

}  // namespace

SLUICE_MPI(Type_contiguous)(int count, MPI_Datatype old, MPI_Datatype* result) {
  return create_type(__func__, MPI_COMBINER_CONTIGUOUS, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    TypeBuilder builder;
    builder.add(arguments.note_type(old), count, 0);
    return builder.finish();
  });
}

SLUICE_MPI(Type_vector)(int count, int length, int stride, MPI_Datatype old, MPI_Datatype* result) {
  return create_vector(__func__, MPI_COMBINER_VECTOR, count, length, stride, old, result);
}

SLUICE_MPI(Type_create_hvector)
(int count, int length, MPI_Aint stride, MPI_Datatype old, MPI_Datatype* result) {
  return create_vector(__func__, MPI_COMBINER_HVECTOR, count, length, stride, old, result);
}

SLUICE_MPI(Type_indexed)
(int count, const int lengths[], const int displacements[], MPI_Datatype old,
 MPI_Datatype* result) {
  return create_indexed(__func__, MPI_COMBINER_INDEXED, count, Lengths::kEach, lengths,
                        displacements, old, result);
}

SLUICE_MPI(Type_create_hindexed)
(int count, const int lengths[], const MPI_Aint displacements[], MPI_Datatype old,
 MPI_Datatype* result) {
  return create_indexed(__func__, MPI_COMBINER_HINDEXED, count, Lengths::kEach, lengths,
                        displacements, old, result);
}

SLUICE_MPI(Type_create_indexed_block)
(int count, int length, const int displacements[], MPI_Datatype old, MPI_Datatype* result) {
  return create_indexed(__func__, MPI_COMBINER_INDEXED_BLOCK, count, Lengths::kSame, &length,
                        displacements, old, result);
}

SLUICE_MPI(Type_create_hindexed_block)
(int count, int length, const MPI_Aint displacements[], MPI_Datatype old, MPI_Datatype* result) {
  return create_indexed(__func__, MPI_COMBINER_HINDEXED_BLOCK, count, Lengths::kSame, &length,
                        displacements, old, result);
}

SLUICE_MPI(Type_create_struct)
(int count, const int lengths[], const MPI_Aint displacements[], const MPI_Datatype types[],
 MPI_Datatype* result) {
  return create_type(__func__, MPI_COMBINER_STRUCT, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(lengths, count, "block lengths");
    arguments.note(displacements, count, "displacements");
    required_array(types, count, "datatypes");
    TypeBuilder builder;
    for (int field = 0; field < count; ++field) {
      builder.add(arguments.note_type(types[field]), lengths[field], displacements[field]);
    }
    builder.pad_like_a_struct();
    return builder.finish();
  });
}

SLUICE_MPI(Type_create_subarray)
(int dimensions, const int sizes[], const int lengths[], const int starts[], int order,
 MPI_Datatype old, MPI_Datatype* result) {
  return create_type(__func__, MPI_COMBINER_SUBARRAY, result, [&](Recorder& arguments) {
    arguments.note(dimensions);
    for (const int* values : {sizes, lengths, starts})
      arguments.note(values, dimensions, "sizes and starts");
    std::vector<ArraySlice> slices;
    for (int axis = 0; axis < dimensions; ++axis) {
      const ArraySlice slice{sizes[axis], starts[axis], lengths[axis], sizes[axis]};
      if (slice.size <= 0 || slice.start < 0 || slice.length < 0 ||
          slice.start + slice.length > slice.size) {
        fail(MPI_ERR_ARG, "the subarray is not inside the array in dimension {}", axis);
      }
      slices.push_back(slice);
    }
    return array_in_order(arguments.note(order), arguments.note_type(old), std::move(slices));
  });
}

SLUICE_MPI(Type_create_darray)
(int size, int rank, int dimensions, const int sizes[], const int distributions[],
 const int lengths[], const int processes[], int order, MPI_Datatype old, MPI_Datatype* result) {
  return create_type(__func__, MPI_COMBINER_DARRAY, result, [&](Recorder& arguments) {
    for (const int value : {size, rank, dimensions}) arguments.note(value);
    for (const int* values : {sizes, distributions, lengths, processes}) {
      arguments.note(values, dimensions, "sizes and distributions");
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

SLUICE_MPI(Type_create_resized)
(MPI_Datatype old, MPI_Aint lower_bound, MPI_Aint extent, MPI_Datatype* result) {
  return create_type(__func__, MPI_COMBINER_RESIZED, result, [&](Recorder& arguments) {
    arguments.note(lower_bound);
    arguments.note(extent);
    TypeBuilder builder;
    builder.add(arguments.note_type(old), 1, 0);
    builder.set_bounds(lower_bound, extent);
    return builder.finish();
  });
}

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
