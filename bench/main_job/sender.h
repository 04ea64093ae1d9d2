#pragma once

#include <vector>

#include "common/job.h"
#include "main_job/traffic.h"

namespace bench {

// One rank's part of a volley. The sends are nonblocking, so the job never relies on buffering.
class Sender {
 public:
  Sender(const Group& group, const Traffic& traffic) : group_(group), traffic_(traffic) {}

  // Makes room for the volley. The last one must have been finished.
  void prepare(Volley volley);
  void fire_at(int collector);
  void finish(bool naps);

 private:
  const Group& group_;
  const Traffic& traffic_;
  Volley volley_{};
  std::vector<std::byte> buffer_;
  std::size_t used_bytes_ = 0;
  std::vector<MPI_Request> requests_;
};

}  // namespace bench
