// Making and freeing datatypes. A constructor only records its arguments, and shape_of() makes the
// type from that record.
#include "mpi/datatypes/recipe_shape.h"
#include "mpi/entry.h"

// See abi/entries.cpp.
extern "C" [[gnu::weak, gnu::visibility("default")]] const bool sluice_layer_is_first;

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

  void note(int value) { recipe_.integers.push_back(value); }
  void note(MPI_Aint value) { wide_values_.push_back(value); }
  void note_type(MPI_Datatype handle) { recipe_.types.emplace_back(Datatype::from(handle)); }
  void note_count(auto count) {
    check_count(count);
    note(count);
  }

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
                FunctionRef<void(Recorder&)> describe) {
  return enter(function, [&] {
    required(result, "new datatype");
    Recorder arguments(combiner, std::is_same_v<Count, MPI_Count>);
    describe(arguments);
    TypeRecipe recipe = arguments.finish();
    // The standard and Open MPI pad every type. Programs for MPICH may count on it not to.
    const Padding padding = &sluice_layer_is_first ? Padding::kOfAll : Padding::kOfStructs;
    TypeShape shape = shape_of(recipe, recipe.types, padding);
    *result = Datatype::create(std::move(shape), std::move(recipe))->give_to_program();
  });
}

template <class Count, class Distance>
int create_vector(const char* function, int combiner, Count count, Count length, Distance stride,
                  MPI_Datatype old, MPI_Datatype* result) {
  return create_type<Count>(function, combiner, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(length);
    arguments.note(stride);
    arguments.note_type(old);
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
    arguments.note_type(old);
  });
}

template <class Count>
int create_struct(const char* function, Count count, const Count lengths[],
                  const MPI_Aint displacements[], const MPI_Datatype types[],
                  MPI_Datatype* result) {
  return create_type<Count>(function, MPI_COMBINER_STRUCT, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note(lengths, count, "block lengths");
    arguments.note(displacements, count, "displacements");
    for (const MPI_Datatype type : required_array(types, count, "datatypes"))
      arguments.note_type(type);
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
    arguments.note(order);
    arguments.note_type(old);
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
    arguments.note(order);
    arguments.note_type(old);
  });
}

}  // namespace

SLUICE_MPI_AND_C(Type_contiguous, (Count count, MPI_Datatype old, MPI_Datatype* result), {
  return create_type<Count>(__func__, MPI_COMBINER_CONTIGUOUS, result, [&](Recorder& arguments) {
    arguments.note_count(count);
    arguments.note_type(old);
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
                                               arguments.note_type(old);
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
