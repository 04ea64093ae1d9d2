// Messages of 8 KiB from each rank of a group to its last, the collector, which checks every byte.
#pragma once

#include <cstdint>
#include <vector>

#include "common/job.h"

namespace bench {

class Volley {
 public:
  // Each sender gets an equal share of the bytes, to within one message. The tag decides the data.
  Volley(const Group& group, int tag, std::uint64_t total_bytes);

  // On a sender. The sends are nonblocking, so nothing relies on buffering.
  void fire();
  void finish();

  // On the collector.
  void collect() const;

 private:
  [[nodiscard]] std::size_t messages_from(int sender) const;

  Group group_;
  int tag_;
  std::size_t messages_;
  std::vector<std::byte> data_;
  std::vector<MPI_Request> sends_;
};

}  // namespace bench
