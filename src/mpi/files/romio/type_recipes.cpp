// ROMIO takes a datatype apart with the int forms of MPI_Type_get_envelope and _contents. Those
// refuse any type that a large-count constructor made, and mpi4py makes all its types that way.
// These stand-ins describe such a type as if the int constructor had made it.
#include <algorithm>

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {
namespace {

// A recipe's large counts are the int constructor's integers, and then its addresses.
std::size_t addresses_among_large_counts(const TypeRecipe& recipe) {
  if (recipe.large_counts.empty()) return 0;
  switch (recipe.combiner) {
    case MPI_COMBINER_HVECTOR:
      return 1;
    case MPI_COMBINER_RESIZED:
      return 2;
    case MPI_COMBINER_HINDEXED:
    case MPI_COMBINER_HINDEXED_BLOCK:
    case MPI_COMBINER_STRUCT:
      return recipe.large_counts[0];
    default:
      return 0;
  }
}

// An array's sizes come after these arguments, which are ints in both constructors.
int integers_before_large_counts(int combiner) {
  if (combiner == MPI_COMBINER_DARRAY) return 3;
  return combiner == MPI_COMBINER_SUBARRAY ? 1 : 0;
}

int narrowed(MPI_Count count) {
  if (!std::in_range<int>(count)) {
    fail(MPI_ERR_VALUE_TOO_LARGE, "ROMIO cannot take a datatype with gaps and a count of {}",
         count);
  }
  return static_cast<int>(count);
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int MPIR_Romio_type_get_envelope(MPI_Datatype handle, int* integers, int* addresses, int* types,
                                 int* combiner) {
  const Datatype& type = Datatype::from(handle);
  const TypeRecipe& recipe = type.recipe();
  const std::size_t moved = addresses_among_large_counts(recipe);
  *integers = static_cast<int>(recipe.integers.size() + recipe.large_counts.size() - moved);
  *addresses = static_cast<int>(recipe.addresses.size() + moved);
  *types = static_cast<int>(recipe.types.size());
  // ROMIO frees every part that is not named.
  *combiner = type.is_predefined() ? MPI_COMBINER_NAMED : recipe.combiner;
  return MPI_SUCCESS;
}

// ROMIO has sized the arrays by the envelope.
int MPIR_Romio_type_get_contents(MPI_Datatype handle, int /*integer_room*/, int /*address_room*/,
                                 int /*type_room*/, int* integers, MPI_Aint* addresses,
                                 MPI_Datatype* types) {
  const TypeRecipe& recipe = Datatype::from(handle).recipe();
  const std::span large(recipe.large_counts);
  const std::size_t moved = addresses_among_large_counts(recipe);
  const auto gap = recipe.integers.begin() + integers_before_large_counts(recipe.combiner);
  integers = std::copy(recipe.integers.begin(), gap, integers);
  integers = std::ranges::transform(large.first(large.size() - moved), integers, narrowed).out;
  std::copy(gap, recipe.integers.end(), integers);
  std::ranges::copy(large.last(moved), std::ranges::copy(recipe.addresses, addresses).out);
  for (const Ref<Datatype>& part : recipe.types) *types++ = part->give_to_program();
  return MPI_SUCCESS;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace sluice::mpi
