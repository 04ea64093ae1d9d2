#include "protocol/rank/collective/memory/view.h"

#include <array>
#include <cstring>

#include "base/check.h"

namespace sluice::collective {

void copy(const View& from, const View& to) {
  SLUICE_CHECK(from.bytes() == to.bytes());
  if (from.is_same_as(to)) return;
  if (from.is_contiguous() && to.is_contiguous()) {
    if (from.bytes() > 0) std::memmove(to.data(), from.data(), from.bytes());
    return;
  }
  if (from.is_contiguous()) return to.write(from.data());
  if (to.is_contiguous()) return from.read(to.data());
  std::array<std::byte, 8 * kKiB> bounce;
  for (std::uint64_t offset = 0; offset < from.bytes(); offset += bounce.size()) {
    from.part_up_to(offset, bounce.size()).read(bounce.data());
    to.part_up_to(offset, bounce.size()).write(bounce.data());
  }
}

}  // namespace sluice::collective
