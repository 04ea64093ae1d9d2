#pragma once

#include <vector>

#include "common/job.h"
#include "main_job/options.h"

namespace bench {

// Swaps boundary data with up to four neighbours, in the squarest grid that the ranks fill.
class HaloExchange {
 public:
  HaloExchange(const Group& group, const Options& options);

  // Returns a digest of what arrived.
  std::uint64_t swap(int step);

 private:
  struct Face {
    int neighbour;
    std::vector<std::byte> outgoing;
    std::vector<std::byte> incoming;
  };

  [[nodiscard]] std::uint64_t key(int step, int from, int to) const;

  const Group& group_;
  std::uint64_t seed_;
  bool naps_;
  std::vector<Face> faces_;
};

}  // namespace bench
