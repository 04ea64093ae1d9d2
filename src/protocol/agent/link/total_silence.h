// A time in which no frame reached this machine on any link. Only the report uses it, as
// evidence that a machine was late because its network had stalled.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace sluice::link {

class TotalSilence {
 public:
  // Links come back one by one, so a silence is remembered for as long again as it lasted.
  void on_frame(Time now) {
    const Duration gap = now - std::min(last_frame_, now);
    last_frame_ = now;
    if (gap < length_ && now - ended_ < length_) return;
    length_ = gap;
    ended_ = now;
  }
  Duration length() const { return length_; }
  Time began() const { return ended_ - length_; }
  Time ended() const { return ended_; }
  Time last_frame() const { return last_frame_; }

 private:
  Time last_frame_ = kNever;
  Duration length_{};
  Time ended_{};
};

}  // namespace sluice::link
