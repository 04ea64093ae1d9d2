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

  // The compiler makes a copy of an expression, and of a part of each element, such as points%x,
  // and discards it when the call returns. It counts the indices of a copy from 0, and those of the
  // program's own arrays from 1. Only a pointer that a function returns keeps its own bounds.
  bool may_be_temporary() const { return rank > 0 && dimensions[0].lower_bound == 0; }

  // The usual case, in which the address is all that matters. It is quicker to find than section().
  bool is_contiguous_variable() const {
    std::ptrdiff_t elements = 1;
    for (int index = 0; index < rank; ++index) {
      const auto& [stride, lower_bound, upper_bound] = dimensions[index];
      if (stride != elements) return false;
      // The bounds of an array that is not allocated may be anything.
      if (__builtin_mul_overflow(elements, upper_bound - lower_bound + 1, &elements)) return false;
    }
    return rank == 0 || (span == static_cast<std::ptrdiff_t>(element_bytes) && !may_be_temporary());
  }

  // The stride of a dimension with one index does not count.
  bool skips_no_element() const;

  // Whether the array is the result of TRANSPOSE, for which the compiler only swaps the strides of
  // the operand. Its bounds do not tell whether that operand is a temporary.
  bool is_transposed() const {
    return rank == 2 && dimensions[0].upper_bound > dimensions[0].lower_bound &&
           std::abs(dimensions[0].stride) > std::abs(dimensions[1].stride);
  }

  // So it is for a pointer to a component, and for a polymorphic array of an extended type. The two
  // look alike, and gfortran may begin a section of the first at the wrong place, without a trace.
  bool has_wide_span() const {
    return rank > 0 && span > static_cast<std::ptrdiff_t>(element_bytes) && section();
  }

  // gfortran may have put its value where its address belongs. A scalar of CLASS(*) looks the same.
  bool may_be_c_pointer() const { return rank == 0 && base && type == kVoid; }

  bool may_be_polymorphic() const { return type == kDerived || type == kClass || type == kVoid; }

  bool is_made_of_words() const { return type < kDerived && element_bytes % 4 == 0; }

  // The types of numbers and of LOGICAL come before these.
  static constexpr std::uint8_t kDerived = 5;
  static constexpr std::uint8_t kClass = 7;
  static constexpr std::uint8_t kVoid = 10;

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
