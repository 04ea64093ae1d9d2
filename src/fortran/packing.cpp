#include "fortran/packing.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "fortran/section_copies.h"

namespace sluice::fortran {
namespace {

struct PackedCopy {
  const void* address = nullptr;
  const char* given_to = nullptr;  // the last call that made a request with it, if any did
  mpi::RequestIdentity request{};
};

// This thread's newest copies. A copy for an INTENT(IN) argument is freed without being unpacked,
// so an entry may be out of date. It then stays unread until its address is packed into again.
class PackedCopies {
 public:
  PackedCopy* find(const void* address) {
    auto* const found = std::ranges::find(entries_, address, &PackedCopy::address);
    return found == entries_.end() ? nullptr : found;
  }

  void add(const void* address) {
    PackedCopy* entry = find(address);
    if (!entry) entry = find(nullptr);
    if (!entry) entry = &entries_[evictions_++ % entries_.size()];
    *entry = {address};
  }

 private:
  std::array<PackedCopy, 16> entries_;
  std::size_t evictions_ = 0;
};

thread_local PackedCopies packed_copies;

// Nothing for any other array, which gfortran's library packs rightly.
std::optional<mpi::ArraySection> as_view_of_components(const Descriptor& array) {
  if (array.rank == 0 || array.span <= static_cast<std::ptrdiff_t>(array.element_bytes)) return {};
  const std::optional<mpi::ArraySection> section = array.section();
  return section && !section->is_contiguous() ? section : std::nullopt;
}

}  // namespace

void watch_if_packed(const void* buffer, const char* name, mpi::RequestIdentity request) {
  if (PackedCopy* copy = packed_copies.find(buffer)) *copy = {buffer, name, request};
}

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {

[[noreturn]] void _gfortran_os_error(const char* message);
void* gfortrans_pack(const Descriptor* array);
void gfortrans_unpack(const Descriptor* array, const void* copy);
asm(".symver gfortrans_pack, _gfortran_internal_pack@GFORTRAN_8");
asm(".symver gfortrans_unpack, _gfortran_internal_unpack@GFORTRAN_8");

// Returns the array itself if it is contiguous, and otherwise a copy that the caller frees.
void* _gfortran_internal_pack(const Descriptor* array) {
  void* copy = nullptr;
  if (const auto view = as_view_of_components(*array)) {
    copy = std::malloc(view->bytes());
    if (!copy) _gfortran_os_error("no memory for a copy of an array section");
    gather(*view, static_cast<std::byte*>(copy));
  } else {
    copy = gfortrans_pack(array);
  }
  if (copy != array->base) packed_copies.add(copy);
  return copy;
}

void _gfortran_internal_unpack(const Descriptor* array, const void* copy) {
  if (PackedCopy* entry = packed_copies.find(copy)) {
    if (entry->given_to)
      mpi::MPII_Request_lose_buffer(entry->request, entry->given_to, mpi::CopiedBack::kNotYet);
    *entry = {};
  }
  const auto view = as_view_of_components(*array);
  if (!view) return gfortrans_unpack(array, copy);
  for_each_run(*view, [&](std::byte* run, std::uint64_t offset) {
    std::memcpy(run, static_cast<const std::byte*>(copy) + offset, view->run_bytes);
  });
}

[[gnu::alias("_gfortran_internal_pack")]] void* MPII_Fortran_pack(const Descriptor* array);
[[gnu::alias("_gfortran_internal_unpack")]] void MPII_Fortran_unpack(const Descriptor* array,
                                                                     const void* copy);

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

}  // namespace sluice::fortran
