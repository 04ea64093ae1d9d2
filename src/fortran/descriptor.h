// What gfortran passes for an argument that is declared TYPE(*), DIMENSION(..).
#pragma once

#include <cstdlib>
#include <optional>

#include "mpi/compatibility/fortran_support.h"

namespace sluice::fortran {

struct Descriptor {
  struct Dimension {
    std::ptrdiff_t stride;  // in spans
    std::ptrdiff_t lower_bound;
    std::ptrdiff_t upper_bound;
  };

  // Nothing if only the address is of use: for a scalar, and for an array that is empty, not
  // allocated or of assumed size.
  std::optional<mpi::ArraySection> section() const;

  // Whether the array is a copy that the compiler discards when the call returns. It makes one for
  // an expression, and for a part of each element, such as points%x. gfortran 12 counts the indices
  // of a copy from 0, and those of the program's own arrays from 1, however they were declared.
  bool is_temporary() const { return rank > 0 && dimensions[0].lower_bound == 0; }

  // Whether the array is the result of TRANSPOSE, for which the compiler only swaps the strides of
  // the operand. Its bounds do not tell whether that operand is a temporary.
  bool is_transposed() const {
    return rank == 2 && dimensions[0].upper_bound > dimensions[0].lower_bound &&
           std::abs(dimensions[0].stride) > std::abs(dimensions[1].stride);
  }

  // Then the span is the size of an element, and element_bytes only that of its declared type. A
  // pointer to a component of a derived type looks the same; see buffer_wrappers.cpp for that.
  bool may_be_polymorphic() const { return type == kDerived || type == kUnlimitedPolymorphic; }

  static constexpr std::uint8_t kUnknown = 0;
  static constexpr std::uint8_t kDerived = 5;
  static constexpr std::uint8_t kUnlimitedPolymorphic = 10;
  static constexpr std::uint8_t kMisplaced = 255;  // ours: it begins at the wrong place

  std::byte* base;
  std::ptrdiff_t offset;
  std::size_t element_bytes;
  int version;
  std::uint8_t rank;
  std::uint8_t type;
  std::uint16_t attribute;
  std::ptrdiff_t span;  // in bytes. More than an element, for a pointer to a part of each
  std::array<Dimension, mpi::ArraySection::kMostDimensions> dimensions;  // only `rank` are there
};

}  // namespace sluice::fortran
