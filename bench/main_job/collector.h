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
  Collector(const Group& group, const Traffic& traffic, int number, const Options& options);

  [[nodiscard]] int number() const { return number_; }
  Collected collect(Volley volley);

 private:
  struct Progress {
    int received = 0;
    int expected = 0;
  };

  struct Receive {
    std::vector<std::byte> buffer;
    int source = MPI_ANY_SOURCE;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  void begin(Receive& receive, Volley volley, int source);
  void finish(Receive& receive, Volley volley, Collected& collected);
  MPI_Status await(Receive& receive, Volley volley);

  const Group& group_;
  const Traffic& traffic_;
  int number_;
  const Options& options_;
  std::vector<Progress> senders_;
  std::vector<Receive> receives_;  // used in turn
};

}  // namespace bench
