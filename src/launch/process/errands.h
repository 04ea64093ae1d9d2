// Work that may wait for a disk or a reader, done apart from the thread that keeps the job alive.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <system_error>
#include <thread>
#include <utility>

#include "base/types.h"

namespace sluice::launch {

// Errands run one after another, in the order given. The destructor waits for them.
class Errands {
 public:
  Errands() = default;
  Errands(const Errands&) = delete;
  Errands& operator=(const Errands&) = delete;
  ~Errands() {
    if (latest_.valid()) latest_.wait();
  }

  // The threads are detached, because our processes end with _exit and may leave one blocked.
  void add(std::function<void()> errand) {
    const auto done = std::make_shared<std::promise<void>>();
    const std::shared_future<void> earlier = std::exchange(latest_, done->get_future());
    const auto run = [errand = std::move(errand), earlier, done] {
      if (earlier.valid()) earlier.wait();
      errand();
      done->set_value();
    };
    try {
      std::thread(run).detach();
    } catch (const std::system_error&) {
      run();  // the errand may well be to say that the user has run out of threads
    }
  }

  // The destructor will not wait for those given so far.
  void abandon() { latest_ = {}; }

  bool are_done_within(Duration timeout) const {
    return !latest_.valid() || latest_.wait_for(timeout) == std::future_status::ready;
  }

 private:
  std::future<void> latest_;
};

}  // namespace sluice::launch
