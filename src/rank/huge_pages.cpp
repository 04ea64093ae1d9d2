#include "rank/huge_pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <string_view>

#include "os/file_descriptor.h"
#include "os/newer_linux.h"

namespace sluice {
namespace {

// MADV_COLLAPSE heeds a program that forbids huge pages, but not an administrator who does.
bool are_allowed() {
  const os::FileDescriptor file(
      open("/sys/kernel/mm/transparent_hugepage/enabled", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> setting{};
  return read(file.get(), setting.data(), setting.size() - 1) > 0 &&
         std::string_view(setting.data()).find("[never]") == std::string_view::npos;
}

bool is_all_resident(void* page) {
  std::array<unsigned char, HugePages::kPageBytes / (4 * kKiB)> states;
  states.fill(1);  // where the small pages are larger, fewer are written
  return mincore(page, HugePages::kPageBytes, states.data()) == 0 &&
         std::ranges::all_of(states, [](unsigned char state) { return (state & 1) != 0; });
}

// If the kernel refuses, the small pages do as well as they did.
void move_to_huge_page(std::uintptr_t address) {
  static const bool kAreAllowed = are_allowed();
  void* const page = reinterpret_cast<void*>(address);
  if (kAreAllowed && is_all_resident(page)) madvise(page, HugePages::kPageBytes, os::kMadvCollapse);
}

}  // namespace

void HugePages::on_pinned(ConstBytes buffer) {
  const auto begin = reinterpret_cast<std::uintptr_t>(buffer.data());
  const std::uintptr_t end = begin + std::min(buffer.size(), pages_.size() * kPageBytes);
  bool has_moved = false;
  for (std::uintptr_t address = begin - begin % kPageBytes; address < end; address += kPageBytes) {
    Page& page = pages_[address / kPageBytes % pages_.size()];
    if (page.address != address) page = {address};
    page.pinned_bytes += std::min(end, address + kPageBytes) - std::max(begin, address);
    if (has_moved || page.was_tried || page.pinned_bytes < kBytesWorthAMove) continue;
    page.was_tried = has_moved = true;
    move_to_huge_page(address);
  }
}

}  // namespace sluice
