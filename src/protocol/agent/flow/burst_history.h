// Guesses how much more a flow is about to send. The ranks of a machine send their results one
// after another, so the first request for credit covers only the first of them, and the rest would
// need a second round trip. But a program's steps resemble each other, and so do its bursts. A
// guess that is too high does little harm, since unused credit goes back with the data.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace sluice {

// A burst lasts for as long as packets are waiting for credit. The arguments are positions in the
// flow.
class BurstHistory {
 public:
  // Begins a burst, unless one is under way.
  std::uint64_t expected_end(std::uint64_t position) {
    start_ = start_.value_or(position);
    return *start_ + usual_bytes_;
  }

  void on_nothing_waiting(std::uint64_t position) {
    if (start_) usual_bytes_ = std::max(position - *start_, usual_bytes_ / 2);
    start_.reset();
  }

 private:
  std::optional<std::uint64_t> start_;
  std::uint64_t usual_bytes_ = 0;
};

}  // namespace sluice
