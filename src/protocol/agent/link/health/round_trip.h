// How long a link's questions take to be answered, and whether that shows a deep queue on its path.
// One late answer does not, since either machine may have been paused. So the link asks again.
#pragma once

#include <algorithm>

#include "protocol/agent/link/health/congestion.h"

namespace sluice::link {

class RoundTrip {
 public:
  explicit RoundTrip(Congestion& congestion) : congestion_(congestion) {}

  void measure(Duration length, Time now) {
    if (length <= kMoment) {
      forget();
    } else if (!is_late()) {
      late_since_ = now;
      congestion_.on_link_late(now);
    } else if (now >= late_since_ + kMoment) {  // after a pause, all late answers come at once
      shows_queue_ = true;
      congestion_.on_deep_queue(now);
    }
    length_ = length;
    measured_at_ = now;
  }
  void expire(Time now) {
    if (now - measured_at_ > kRoundTripLifetime) forget();
  }
  void forget() {
    if (is_late()) congestion_.on_link_prompt();
    late_since_ = kNever;
    shows_queue_ = false;
    length_ = {};
  }

  Duration length() const { return shows_queue_ ? length_ : std::min(length_, kCongestedMoment); }
  bool was_prompt() const { return length_ > Duration{} && length_ <= kPromptRoundTrip; }
  bool is_late() const { return late_since_ != kNever; }
  bool shows_queue() const { return shows_queue_; }
  // From then on the link should ask again, or kNever.
  Time unsure_from() const { return shows_queue_ ? kNever : late_since_; }

 private:
  Congestion& congestion_;
  Duration length_{};
  Time measured_at_{};
  Time late_since_ = kNever;
  bool shows_queue_ = false;
};

}  // namespace sluice::link
