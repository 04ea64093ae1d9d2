#include "rank/hosted/linkage.h"

#include <link.h>

#include <string_view>

namespace sluice {

bool is_linked_to_program() {
  const link_map* const program = _r_debug.r_map;
  if (program == nullptr || program->l_ld == nullptr) return false;
  ElfW(Addr) names = 0;
  for (const ElfW(Dyn)* entry = program->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names = entry->d_un.d_ptr;
  }
  if (names < program->l_addr) names += program->l_addr;  // not every loader has done this
  for (const ElfW(Dyn)* entry = program->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag != DT_NEEDED) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const std::string_view name = reinterpret_cast<const char*>(names + entry->d_un.d_val);
    if (name.starts_with("libmpi")) return true;
  }
  return false;
}

}  // namespace sluice
