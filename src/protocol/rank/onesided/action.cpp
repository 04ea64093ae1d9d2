#include "protocol/rank/onesided/action.h"

#include <algorithm>
#include <array>

#include "protocol/rank/collective/memory/view.h"

namespace sluice::onesided {

void copy_scattered(const Buffer& from, const Buffer& to, std::uint64_t bytes) {
  using collective::View;
  collective::copy(View(from).part_up_to(0, bytes), View(to).part_up_to(0, bytes));
}

void combine_scattered(Kernel kernel, std::size_t grain, const Buffer& target,
                       const Buffer& operand) {
  std::array<std::byte, 4 * kKiB> left;
  decltype(left) right;
  const std::uint64_t step = left.size() / grain * grain;
  for (std::uint64_t at = 0; at < target.bytes; at += step) {
    const std::size_t bytes = std::min(step, target.bytes - at);
    target.read(at, {left.data(), bytes});
    operand.read(at, {right.data(), bytes});
    kernel(left.data(), right.data(), left.data(), bytes);
    target.write(at, {left.data(), bytes});
  }
}

}  // namespace sluice::onesided
