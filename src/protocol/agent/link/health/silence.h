// How long something has been expected in vain, not counting time for which there is an excuse.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace sluice::link {

class Silence {
 public:
  // The cap keeps excuses that come again and again from putting the failure off for ever.
  explicit Silence(Duration most_excused) : most_excused_(most_excused) {}

  void expect(bool expecting, Time now) {
    if (!expecting) {
      since_ = kNever;
    } else if (!is_counting()) {
      restart(now);
    }
  }
  void restart(Time now) {
    since_ = now;
    excused_ = {};
  }

  void excuse(Duration length) { excused_ = std::min(excused_ + length, most_excused_); }

  bool is_counting() const { return since_ != kNever; }
  Time since() const { return since_; }
  Time reaches(Duration length) const {
    return is_counting() ? since_ + excused_ + length : kNever;
  }
  Duration length(Time now) const { return now - since_; }

 private:
  Duration most_excused_;
  Time since_ = kNever;
  Duration excused_{};
};

}  // namespace sluice::link
