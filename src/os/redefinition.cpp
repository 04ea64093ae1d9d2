#include "os/redefinition.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <span>

namespace sluice::os {
namespace {

// That of the segment which holds the address, or PROT_NONE. Some linkers put code in the same one.
int protection_at(std::uintptr_t address) {
  const auto look_in = [](dl_phdr_info* file, std::size_t /*size*/, void* argument) {
    const std::uintptr_t offset = *static_cast<std::uintptr_t*>(argument) - file->dlpi_addr;
    for (const Elf64_Phdr& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || offset - segment.p_vaddr >= segment.p_memsz) continue;
      return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
             ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
    return PROT_NONE;
  };
  return dl_iterate_phdr(look_in, &address);
}

// Another thread may be looking the name up, and finds either value.
bool add_to_read_only(Elf64_Addr& value, Elf64_Addr amount) {
  const auto address = reinterpret_cast<std::uintptr_t>(&value);
  const int protection = protection_at(address);
  void* const page = reinterpret_cast<char*>(&value) - address % getpagesize();
  if (protection == PROT_NONE || mprotect(page, 1, protection | PROT_WRITE) != 0) return false;
  std::atomic_ref(value).fetch_add(amount);
  mprotect(page, 1, protection);
  return true;
}

}  // namespace

void redefine(const void* original, const void* stand_in) {
  const Elf64_Addr distance =
      reinterpret_cast<Elf64_Addr>(stand_in) - reinterpret_cast<Elf64_Addr>(original);
  Dl_info place;
  void* symbol = nullptr;
  // A name that has been changed is not found again, so each turn brings another.
  while (distance != 0 && dladdr1(original, &place, &symbol, RTLD_DL_SYMENT) != 0 &&
         place.dli_saddr == original) {
    if (!add_to_read_only(static_cast<Elf64_Sym*>(symbol)->st_value, distance)) return;
  }
}

}  // namespace sluice::os
