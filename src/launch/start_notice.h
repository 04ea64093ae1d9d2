// A slow start tells the user now and then what it waits for, so that it is not taken for a hang.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

#include "base/quantity.h"
#include "launch/run_options.h"
#include "os/clock.h"

namespace sluice::launch {

class StartNotice {
 public:
  explicit StartNotice(const RunOptions& options) : timeout_(options.start_timeout()) {}

  Time due() const { return due_; }
  // True once in each interval.
  bool take_turn(Time now) {
    if (now < due_) return false;
    due_ = now + kStartNoticeInterval;
    return true;
  }

  // "after 15 s of at most 310 s, WHAT". The timeout does not bind links that are up but slow, so
  // it is left out once it has passed.
  std::string line(const std::string& what) const {
    const Duration waited = os::now() - began_;
    const std::string limit = waited < timeout_ ? " of at most " + format_duration(timeout_) : "";
    return fmt::format("after {:.0f} s{}, {}", in_seconds(waited), limit, what);
  }
  // For the join, during which there is no console yet, and no rank to be held up by the write.
  void print(const std::string& what) const {
    dprintf(STDERR_FILENO, "sluice: %s\n", line(what).c_str());
  }

 private:
  const Duration timeout_;
  const Time began_ = os::now();
  Time due_ = began_ + kStartNoticeInterval;
};

}  // namespace sluice::launch
