#include "engine/timeline.h"

#include <algorithm>
#include <cstdio>

#include "base/check.h"

namespace sluice::sim {

void Timeline::at(Instant when, std::function<void()> action) {
  if (free_places_.empty()) {
    free_places_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_places_.back()].swap(action);
  heap_.push_back({std::max(when, now_), events_added_++, free_places_.back()});
  free_places_.pop_back();
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void Timeline::run_next() {
  SLUICE_CHECK(!heap_.empty());
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = heap_.back();
  heap_.pop_back();
  const auto action = std::exchange(actions_[event.action], nullptr);
  free_places_.push_back(event.action);
  now_ = event.when;
  ++events_run_;
  note(now_.count());
  action();
}

// Flushed at once, since a failed invariant aborts the process.
void Timeline::print(std::string_view line) const {
  fmt::print("{:12.4f} ms  {}\n", in_ms(now_), line);
  std::fflush(stdout);
}

}  // namespace sluice::sim
