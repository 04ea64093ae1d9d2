#include "fortran/section_start.h"

#include <array>

namespace sluice::fortran {
namespace {

struct Notice {
  bool is_misplaced = false;
  bool has_its_declared_type = false;
  std::byte* first_of_component = nullptr;
  std::ptrdiff_t element_bytes = 0;
  std::ptrdiff_t span = 0;
};

thread_local std::array<Notice, 2> notices;

}  // namespace

bool correct_start(int which, const Descriptor& array) {
  Notice& notice = notices.at(which - 1);
  if (notice.is_misplaced) return !array.section();
  // The compiler makes such a descriptor anew for each call.
  auto& corrected = const_cast<Descriptor&>(array);
  if (notice.has_its_declared_type) corrected.type = Descriptor::kUnknown;
  if (!notice.first_of_component || !array.section() || array.is_temporary() ||
      array.span != notice.span) {
    return true;
  }
  const std::ptrdiff_t skipped = (array.base - notice.first_of_component) / notice.element_bytes;
  corrected.base = notice.first_of_component + skipped * notice.span;
  notice = {};
  return true;
}

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {

void sluice_section_of_(int which, const Descriptor* pointer) {
  const auto element_bytes = static_cast<std::ptrdiff_t>(pointer->element_bytes);
  if (element_bytes == 0 || pointer->span <= element_bytes) return;
  Notice& notice = notices.at(which - 1);
  notice.first_of_component = pointer->base;
  notice.element_bytes = element_bytes;
  notice.span = pointer->span;
}

void sluice_misplaced_(int which) { notices.at(which - 1).is_misplaced = true; }

void sluice_typed_(int which) { notices.at(which - 1).has_its_declared_type = true; }

void sluice_called_() { notices = {}; }

// The spellings under -fno-underscoring and -fsecond-underscore. With BIND(C), the compiler would
// pass another kind of descriptor.
[[gnu::alias("sluice_section_of_")]] decltype(sluice_section_of_) sluice_section_of,
    sluice_section_of__;
[[gnu::alias("sluice_misplaced_")]] decltype(sluice_misplaced_) sluice_misplaced,
    sluice_misplaced__;
[[gnu::alias("sluice_typed_")]] decltype(sluice_typed_) sluice_typed, sluice_typed__;
[[gnu::alias("sluice_called_")]] decltype(sluice_called_) sluice_called, sluice_called__;
}
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

}  // namespace sluice::fortran
