// The latest long spell in which no record reached this machine. Each child in the tree sends a
// status digest every second, so a parent of several that meets one was itself cut off.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace sluice {

class QuietSpell {
 public:
  static constexpr Duration kShortest = std::chrono::milliseconds(1500);

  explicit QuietSpell(Time now) : last_record_(now), began_(now), ended_(now) {}

  void on_record(Time now) {
    if (now - last_record_ >= kShortest) {
      began_ = last_record_;
      ended_ = now;
    }
    last_record_ = std::max(last_record_, now);
  }
  // Links come back one by one, so a recovery can end before the spell does.
  QuietSpell as_of(Time now) const {
    QuietSpell spell = *this;
    spell.on_record(now);
    return spell;
  }
  bool covers_most_of(Time from, Duration length) const {
    return std::min(ended_, from + length) - std::max(began_, from) > length / 2;
  }

 private:
  Time last_record_;
  Time began_;
  Time ended_;
};

}  // namespace sluice
