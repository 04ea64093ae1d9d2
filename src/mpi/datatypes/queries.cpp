// Asking about datatypes. None of this takes the runtime's lock, so a reduction function may.
#include <algorithm>
#include <utility>

#include "mpi/entry.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/text.h"

namespace sluice::mpi {
namespace {

int get_extent(const char* function, MPI_Datatype handle, MPI_Aint* lower_bound, MPI_Aint* extent) {
  return enter(function, [&] {
    const Datatype& type = Datatype::from(handle);
    required(lower_bound, "lower bound") = type.lower_bound();
    required(extent, "extent") = type.extent();
  });
}

int get_true_extent(const char* function, MPI_Datatype handle, MPI_Aint* lower_bound,
                    MPI_Aint* extent) {
  return enter(function, [&] {
    const Datatype& type = Datatype::from(handle);
    required(lower_bound, "lower bound") = type.true_lower_bound();
    required(extent, "extent") = type.true_extent();
  });
}

template <class Value>
Value* output_for(std::size_t count, Value* array, int room, const char* what) {
  if (std::cmp_less(room, count))
    fail(MPI_ERR_ARG, "there are {} {}, and room for {}", count, what, room);
  return required_array(array, static_cast<int>(count), what).data();
}

std::vector<MPI_Datatype> types_of_class(int type_class) {
  switch (type_class) {
    case MPI_TYPECLASS_INTEGER:
      return {MPI_INTEGER1, MPI_INTEGER2, MPI_INTEGER4, MPI_INTEGER8};
    case MPI_TYPECLASS_REAL:
      return {MPI_REAL4, MPI_REAL8, MPI_REAL16};
    case MPI_TYPECLASS_COMPLEX:
      return {MPI_COMPLEX8, MPI_COMPLEX16, MPI_COMPLEX32};
    default:
      fail(MPI_ERR_ARG, "{} is not a class of datatypes", type_class);
  }
}

}  // namespace

SLUICE_MPI(Type_size)(MPI_Datatype type, int* size) {
  return enter(__func__, [&] {
    const std::uint64_t bytes = Datatype::from(type).size();
    required(size, "size") = std::in_range<int>(bytes) ? static_cast<int>(bytes) : MPI_UNDEFINED;
  });
}

SLUICE_MPI(Type_size_x)(MPI_Datatype type, MPI_Count* size) {
  return enter(__func__, [&] {
    required(size, "size") = static_cast<MPI_Count>(Datatype::from(type).size());
  });
}

SLUICE_MPI(Type_get_extent)(MPI_Datatype type, MPI_Aint* lower_bound, MPI_Aint* extent) {
  return get_extent(__func__, type, lower_bound, extent);
}

SLUICE_MPI(Type_get_extent_x)(MPI_Datatype type, MPI_Count* lower_bound, MPI_Count* extent) {
  return get_extent(__func__, type, lower_bound, extent);
}

SLUICE_MPI(Type_get_true_extent)(MPI_Datatype type, MPI_Aint* lower_bound, MPI_Aint* extent) {
  return get_true_extent(__func__, type, lower_bound, extent);
}

SLUICE_MPI(Type_get_true_extent_x)(MPI_Datatype type, MPI_Count* lower_bound, MPI_Count* extent) {
  return get_true_extent(__func__, type, lower_bound, extent);
}

SLUICE_MPI(Type_get_envelope)
(MPI_Datatype type, int* integers, int* addresses, int* types, int* combiner) {
  return enter(__func__, [&] {
    const TypeRecipe& recipe = Datatype::from(type).recipe();
    required(integers, "number of integers") = static_cast<int>(recipe.integers.size());
    required(addresses, "number of addresses") = static_cast<int>(recipe.addresses.size());
    required(types, "number of datatypes") = static_cast<int>(recipe.types.size());
    required(combiner, "combiner") = recipe.combiner;
  });
}

SLUICE_MPI(Type_get_contents)
(MPI_Datatype type, int integer_room, int address_room, int type_room, int integers[],
 MPI_Aint addresses[], MPI_Datatype types[]) {
  return enter(__func__, [&] {
    const TypeRecipe& recipe = Datatype::from(type).recipe();
    if (recipe.combiner == MPI_COMBINER_NAMED) fail(MPI_ERR_TYPE, "the datatype is predefined");
    std::ranges::copy(recipe.integers,
                      output_for(recipe.integers.size(), integers, integer_room, "integers"));
    std::ranges::copy(recipe.addresses,
                      output_for(recipe.addresses.size(), addresses, address_room, "addresses"));
    MPI_Datatype* next = output_for(recipe.types.size(), types, type_room, "datatypes");
    for (const Ref<Datatype>& part : recipe.types) *next++ = part->give_to_program();
  });
}

SLUICE_MPI(Type_match_size)(int type_class, int size, MPI_Datatype* result) {
  return enter(__func__, [&] {
    for (const MPI_Datatype type : types_of_class(type_class)) {
      if (std::cmp_not_equal(Datatype::from(type).size(), size)) continue;
      required(result, "datatype") = type;
      return;
    }
    fail(MPI_ERR_ARG, "no datatype of that class has {} bytes", size);
  });
}

SLUICE_MPI(Type_set_name)(MPI_Datatype type, const char* name) {
  return enter(__func__, [&] { Datatype::from(type).name.set(object_name_from(name)); });
}

SLUICE_MPI(Type_get_name)(MPI_Datatype type, char* name, int* length) {
  return enter(__func__, [&] {
    required(length, "length") =
        copy_out(Datatype::from(type).name.get(), name, MPI_MAX_OBJECT_NAME);
  });
}

}  // namespace sluice::mpi
