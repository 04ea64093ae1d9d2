// The addresses that a rank has opened to others in one window.
#pragma once

#include <map>
#include <set>

#include "base/runs.h"

namespace sluice::onesided {

class Regions {
 public:
  // False if it overlaps another.
  [[nodiscard]] bool add(std::uint64_t start, std::uint64_t bytes);
  // False if none starts there.
  [[nodiscard]] bool remove(std::uint64_t start);

  bool contain(const Runs& runs) const;

 private:
  bool contain(std::uint64_t start, std::uint64_t bytes) const;

  std::map<std::uint64_t, std::uint64_t> starts_by_end_;
  std::multiset<std::uint64_t> empty_;
};

}  // namespace sluice::onesided
