#include "engine/timeline.h"

#include <algorithm>
#include <cstdio>

#include "base/check.h"

namespace sluice::sim {

void Timeline::at(Instant when, std::function<void()> action) {
  heap_.push_back({std::max(when, now_), events_added_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void Timeline::run_next() {
  SLUICE_CHECK(!heap_.empty());
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.when;
  ++events_run_;
  note(now_.count());
  event.action();
}

// Flushed at once, since a failed invariant aborts the process.
void Timeline::print(std::string_view line) const {
  fmt::print("{:12.4f} ms  {}\n", in_ms(now_), line);
  std::fflush(stdout);
}

}  // namespace sluice::sim
