#include "fortran/section_copies.h"

#include <cstring>

namespace sluice::fortran {
namespace {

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

}  // namespace

void SectionCopies::Copy::fill() const {
  for_each_run(section, [&](const std::byte* run, std::uint64_t offset) {
    std::memcpy(&bytes[offset], run, section.run_bytes);
  });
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
