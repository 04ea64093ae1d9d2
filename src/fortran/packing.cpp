#include "fortran/packing.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "fortran/constants.h"
#include "fortran/packed_copies.h"
#include "fortran/section_copies.h"

namespace sluice::fortran {
namespace {

// What this thread has packed of the newest two such arrays. No call has more buffers.
thread_local std::array<const void*, 2> packed_in_doubt;

}  // namespace

bool was_packed_in_doubt(std::initializer_list<const void*> buffers) {
  if (!packed_in_doubt[0]) return false;
  return std::ranges::any_of(std::exchange(packed_in_doubt, {}), [&](const void* address) {
    return address && std::ranges::find(buffers, address) != buffers.end();
  });
}

void forget_doubts() { packed_in_doubt = {}; }

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {

[[noreturn]] void _gfortran_runtime_error(const char* format, ...);
void* gfortrans_pack(const Descriptor* array);
void gfortrans_unpack(const Descriptor* array, const void* copy);
asm(".symver gfortrans_pack, _gfortran_internal_pack@GFORTRAN_8");
asm(".symver gfortrans_unpack, _gfortran_internal_unpack@GFORTRAN_8");

// Returns the array itself if it is contiguous, and otherwise a copy that the caller frees.
void* _gfortran_internal_pack(const Descriptor* array) {
  const bool has_wide_span = array->has_wide_span();
  if (has_wide_span && !array->may_be_polymorphic()) {
    _gfortran_runtime_error(
        "Sluice: an argument is a pointer to a component, as after p => points%%x, for which "
        "gfortran would pass other elements; rebuild with points%%x itself, or with a copy");
  }
  if (!has_wide_span && array->skips_no_element()) return array->base;
  void* copy = gfortrans_pack(array);
  if (has_wide_span) packed_in_doubt = {copy, packed_in_doubt[0]};
  if (copy == array->base) return copy;
  if (const auto section = array->section()) note_packed(copy, section->bytes());
  return copy;
}

void _gfortran_internal_unpack(const Descriptor* array, const void* copy) {
  discard_if_packed(copy, [](const void*) { return std::numeric_limits<std::size_t>::max(); });
  if (may_be_constant(array->base)) {
    const auto section = array->section();
    if (section && equals_its_copy(*section, copy)) return;
  }
  gfortrans_unpack(array, copy);
}

[[gnu::alias("_gfortran_internal_pack")]] void* MPII_Fortran_pack(const Descriptor* array);
[[gnu::alias("_gfortran_internal_unpack")]] void MPII_Fortran_unpack(const Descriptor* array,
                                                                     const void* copy);

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

}  // namespace sluice::fortran
