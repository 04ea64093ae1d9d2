// What has been read from one of srun's streams, and is waiting for our own reader.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "base/types.h"

namespace sluice::launch {

// One thread fills it and another empties it. It holds 1 MiB, so that a slow reader slows the
// ranks, until that limit is lifted.
class Backlog {
 public:
  // Returns at the pipe's end. `on_arrival` sees each chunk before it is queued.
  void fill_from(int pipe, const std::function<void(std::string_view)>& on_arrival);
  // Nothing at the end, and an empty text if the deadline comes first.
  std::optional<std::string> take(Time deadline);

  bool is_full() const;
  void allow_more(bool is_allowed);  // up to 256 MiB
  void lift_limit();

 private:
  static constexpr std::size_t kUsualLimit = 1 * kMiB;
  static constexpr std::size_t kRaisedLimit = 256 * kMiB;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> chunks_;
  std::size_t bytes_ = 0;
  std::size_t limit_ = kUsualLimit;
  bool has_ended_ = false;
};

}  // namespace sluice::launch
