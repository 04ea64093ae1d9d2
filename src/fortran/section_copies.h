// Contiguous copies of a call's array sections, for calls in which no datatype can describe them.
#pragma once

#include <memory>
#include <vector>

#include "mpi/compatibility/fortran_support.h"

namespace sluice::fortran {

// Calls visit(address, offset in the copy) for each run of the section, in order.
template <class Visit>
void for_each_run(const mpi::ArraySection& section, const Visit& visit) {
  std::array<std::uint64_t, mpi::ArraySection::kMostDimensions> indices{};
  std::ptrdiff_t displacement = 0;
  const std::uint64_t bytes = section.bytes();
  for (std::uint64_t offset = 0; offset < bytes; offset += section.run_bytes) {
    visit(section.base + displacement, offset);
    for (int level = 0; level < section.depth; ++level) {
      const auto [count, stride] = section.loops[level];
      displacement += stride;
      if (++indices[level] < count) break;
      indices[level] = 0;
      displacement -= static_cast<std::ptrdiff_t>(count) * stride;
    }
  }
}

void gather(const mpi::ArraySection& section, std::byte* copy);

enum class Access : std::uint8_t { kRead, kWrite };

class SectionCopies final : public mpi::BufferCopies {
 public:
  // Returns the copy, which is filled.
  std::byte* add(const mpi::ArraySection& section, Access access);

  void copy_in() override;
  // Writes only the bytes that the call has changed. The others may have been changed meanwhile by
  // the program, or by another call: a gather has gaps, and ignores the buffer on most ranks.
  void copy_out() override;

 private:
  struct Copy {
    void fill() const;

    mpi::ArraySection section;
    std::unique_ptr<std::byte[]> bytes;
    std::unique_ptr<std::byte[]> before;  // null if the call only reads
  };

  std::vector<Copy> copies_;
};

}  // namespace sluice::fortran
