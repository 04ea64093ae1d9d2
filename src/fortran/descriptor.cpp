#include "fortran/descriptor.h"

namespace sluice::fortran {

std::optional<mpi::ArraySection> Descriptor::section() const {
  if (rank == 0 || !base) return std::nullopt;
  const auto step = span > 0 ? span : static_cast<std::ptrdiff_t>(element_bytes);
  mpi::ArraySection section{base, element_bytes};
  if (section.run_bytes == 0) return std::nullopt;
  for (int index = 0; index < rank; ++index) {
    const auto& [stride, lower_bound, upper_bound] = dimensions[index];
    if (upper_bound < lower_bound) return std::nullopt;
    section.repeat(upper_bound - lower_bound + 1, stride * step);
  }
  // An array of assumed size has -1 as its last upper bound. So may a pointer, which has strides.
  if (section.is_contiguous() && dimensions[rank - 1].upper_bound == -1) return std::nullopt;
  return section;
}

bool Descriptor::skips_no_element() const {
  std::ptrdiff_t elements = 1;
  for (int index = 0; index < rank; ++index) {
    const auto& [stride, lower_bound, upper_bound] = dimensions[index];
    if (upper_bound == lower_bound) continue;
    if (stride != elements) return false;
    if (__builtin_mul_overflow(elements, upper_bound - lower_bound + 1, &elements)) return false;
  }
  return true;
}

}  // namespace sluice::fortran
