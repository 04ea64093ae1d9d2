// Contiguous copies of a call's array sections, for calls in which no datatype can describe them.
#pragma once

#include <memory>
#include <vector>

#include "mpi/compatibility/fortran_support.h"

namespace sluice::fortran {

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
