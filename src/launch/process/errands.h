// Work that may wait for a disk or a reader, done apart from the thread that keeps the job alive.
#pragma once

#include <functional>
#include <future>

#include "base/types.h"

namespace sluice::launch {

// Errands run one after another, in the order given. The destructor waits for them.
class Errands {
 public:
  void add(std::function<void()> errand) {
    latest_ = std::async(std::launch::async,
                         [errand = std::move(errand), earlier = std::move(latest_)]() mutable {
                           if (earlier.valid()) earlier.get();
                           errand();
                         });
  }

  bool are_done_within(Duration patience) const {
    return !latest_.valid() || latest_.wait_for(patience) == std::future_status::ready;
  }

 private:
  std::future<void> latest_;
};

}  // namespace sluice::launch
