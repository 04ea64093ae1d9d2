// gfortran 12 describes some buffers wrongly, and their descriptors do not show it. So
// compiling/redeclare.awk puts one of these functions around such a buffer. Each returns a pointer,
// whose descriptor the compiler passes on unread, whatever type and rank it was declared with.
// They keep no state, since a function among a call's arguments may make calls of its own.
#include <algorithm>
#include <cstring>

#include "fortran/descriptor.h"

namespace sluice::fortran {
namespace {

// A descriptor ends after its last dimension.
std::size_t bytes_of(const Descriptor& array) {
  return offsetof(Descriptor, dimensions) + array.rank * sizeof(Descriptor::Dimension);
}

void copy(const Descriptor& array, Descriptor* result) {
  std::memcpy(result, &array, bytes_of(array));
}

// What follows the descriptor of an argument that is declared CLASS(*).
struct DynamicType {
  struct Table {
    int hash;
    std::size_t bytes;
  };
  const Table* table;  // may be null for a pointer that is not associated
  std::size_t length;  // of a string, and otherwise 0
};

DynamicType dynamic_type(const Descriptor& array) {
  DynamicType type{};
  std::memcpy(&type, reinterpret_cast<const std::byte*>(&array) + bytes_of(array), sizeof type);
  return type;
}

void copy_with_dynamic_size(const Descriptor& array, Descriptor* result) {
  copy(array, result);
  const DynamicType type = dynamic_type(array);
  if (!array.base || !type.table) return;
  result->element_bytes = type.table->bytes;
  // Such an argument keeps a pointer's bounds, and one of 0 would mark it as a temporary.
  for (int index = 0; index < array.rank; ++index) {
    Descriptor::Dimension& dimension = result->dimensions[index];
    dimension.upper_bound += 1 - dimension.lower_bound;
    dimension.lower_bound = 1;
  }
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {

// In a section such as p(2:), the compiler skips elements by their size, even if the pointer is to
// a part of larger ones. The pointer's own descriptor gives the right place.
void sluice_section_of_(Descriptor* result, const Descriptor* section, const Descriptor* pointer) {
  copy(*section, result);
  const auto element_bytes = static_cast<std::ptrdiff_t>(pointer->element_bytes);
  if (element_bytes == 0 || pointer->span <= element_bytes || section->span != pointer->span ||
      !section->section() || section->is_temporary()) {
    return;
  }
  result->base = pointer->base + (section->base - pointer->base) / element_bytes * pointer->span;
}

// In a section of strings of deferred length it skips nothing, and we can only refuse the call.
void sluice_strings_(Descriptor* result, const Descriptor* section, int skips_any) {
  copy(*section, result);
  if (skips_any && section->section()) result->type = Descriptor::kMisplaced;
}

// A pointer to a component of a derived type would be taken for a polymorphic array, whose elements
// fill their spans.
void sluice_typed_(Descriptor* result, const Descriptor* pointer) {
  copy(*pointer, result);
  result->type = Descriptor::kUnknown;
}

// The same through CLASS(*), which also takes a type with bound procedures, and gives the right
// size for a function's result. It makes the compiler emit a table for the type, so is used less.
void sluice_declared_(Descriptor* result, const Descriptor* pointer) {
  copy_with_dynamic_size(*pointer, result);
  result->type = Descriptor::kUnknown;
}

// For TYPE(*), the compiler would pass only the declared part of each element of this array, or
// one character of each string. It still begins a section by the latter, which stays the element's
// size here for sluice_section_of.
void sluice_polymorphic_(Descriptor* result, const Descriptor* array) {
  copy_with_dynamic_size(*array, result);
  const std::size_t length = std::max<std::size_t>(dynamic_type(*array).length, 1);
  result->span = static_cast<std::ptrdiff_t>(result->element_bytes * length);
  result->type = Descriptor::kUnlimitedPolymorphic;
}

// The spellings under -fno-underscoring and -fsecond-underscore. With BIND(C), the compiler would
// pass another kind of descriptor. The generator spells the other two, once for each rank.
#define SLUICE_SPELLINGS(name) [[gnu::alias(#name "_")]] decltype(name##_) name, name##__
SLUICE_SPELLINGS(sluice_section_of);
SLUICE_SPELLINGS(sluice_strings);
SLUICE_SPELLINGS(sluice_typed);
}
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

}  // namespace sluice::fortran
