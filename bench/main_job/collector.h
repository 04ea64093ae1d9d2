#pragma once

#include <vector>

#include "common/job.h"
#include "main_job/traffic.h"

namespace bench {

struct Collected {
  std::uint64_t digest = 0;  // a sum, so the order of arrival does not matter
  std::uint64_t bytes = 0;
};

// Receives a volley, and checks that each message is exactly the next one from its sender.
class Collector {
 public:
  Collector(const Group& group, const Traffic& traffic, int number, ReceiveOrder order);

  [[nodiscard]] int number() const { return number_; }
  Collected collect(Volley volley);

 private:
  struct Progress {
    int received = 0;
    int expected = 0;
  };

  void receive_one(Volley volley, int source, Collected& collected);

  const Group& group_;
  const Traffic& traffic_;
  int number_;
  ReceiveOrder order_;
  std::vector<Progress> senders_;
  std::vector<std::byte> buffer_;
};

}  // namespace bench
