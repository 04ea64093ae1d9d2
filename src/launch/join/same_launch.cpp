#include "launch/join/same_launch.h"

#include <algorithm>

namespace sluice::launch {

bool run_the_same_commands(const Application& one, const Application& other) {
  using Command = std::vector<std::string>;
  return std::ranges::equal(one.commands, other.commands, [](const Command& a, const Command& b) {
    // From the end, since a wrapper comes first.
    const auto words = std::min(std::ssize(a), std::ssize(b));
    return std::equal(a.rbegin(), a.rbegin() + words, b.rbegin());
  });
}

}  // namespace sluice::launch
