// How long a peer has been silent while something was expected of it.
#pragma once

#include <algorithm>

#include "protocol/common/liveness.h"

namespace sluice::link {

class Silence {
 public:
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

  // This machine was not listening for so long. The cap keeps a machine that stalls again and again
  // from putting the failure off for ever.
  void excuse(Duration own_pause) {
    excused_ = std::min(excused_ + own_pause, kDefaultSilenceLimit);
  }

  bool is_counting() const { return since_ != kNever; }
  Time reaches(Duration length) const {
    return is_counting() ? since_ + excused_ + length : kNever;
  }
  Duration length(Time now) const { return now - since_; }

 private:
  Time since_ = kNever;
  Duration excused_{};
};

}  // namespace sluice::link
