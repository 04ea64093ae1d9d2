// From the arguments of a datatype's constructor to the datatype's shape.
#pragma once

#include <span>

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

// Which types have their extent rounded up to their members' alignment, as a compiler's structs do.
enum class Padding : std::uint8_t { kNone, kOfStructs, kOfAll };

// `types` stand in for the recipe's own, so that the same recipe can also lay out a type in a file
// whose numbers have other sizes. Fails if the arguments are invalid.
TypeShape shape_of(const TypeRecipe& recipe, std::span<const Ref<Datatype>> types, Padding padding);

}  // namespace sluice::mpi
