#include "fortran/section_copies.h"

#include <cstring>

namespace sluice::fortran {

void gather(const mpi::ArraySection& section, std::byte* copy) {
  for_each_run(section, [&](const std::byte* run, std::uint64_t offset) {
    std::memcpy(copy + offset, run, section.run_bytes);
  });
}

void SectionCopies::Copy::fill() const {
  gather(section, bytes.get());
  if (before) std::memcpy(before.get(), bytes.get(), section.bytes());
}

std::byte* SectionCopies::add(const mpi::ArraySection& section, Access access) {
  const auto allocate = [&] {
    return std::make_unique_for_overwrite<std::byte[]>(section.bytes());
  };
  copies_.push_back({section, allocate(), access == Access::kWrite ? allocate() : nullptr});
  copies_.back().fill();
  return copies_.back().bytes.get();
}

void SectionCopies::copy_in() {
  for (const Copy& copy : copies_) copy.fill();
}

void SectionCopies::copy_out() {
  for (const Copy& copy : copies_) {
    if (!copy.before) continue;
    for_each_run(copy.section, [&](std::byte* run, std::uint64_t offset) {
      const std::byte* now = &copy.bytes[offset];
      std::byte* before = &copy.before[offset];
      for (std::uint64_t index = 0; index < copy.section.run_bytes; ++index) {
        if (now[index] != before[index]) run[index] = before[index] = now[index];
      }
    });
  }
}

}  // namespace sluice::fortran
