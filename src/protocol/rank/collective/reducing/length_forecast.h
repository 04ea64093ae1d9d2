// Foresees whether a team's next short allreduce will be too long for its carriers, as a processor
// foresees a branch. All ranks feed theirs alike, so all expect the same. See
// journal/foreseen-sums.md.
#pragma once

#include <bitset>
#include <cstdint>

namespace sluice::collective {

class LengthForecast {
 public:
  // Only if the last two times after such a history were long, since a wrong yes costs more.
  bool expects_long() const { return was_long_twice_[history_]; }
  void learn(bool is_long) {
    was_long_twice_[history_] = is_long && was_long_[history_];
    was_long_[history_] = is_long;
    history_ = static_cast<std::uint8_t>(history_ << 1 | (is_long ? 1 : 0));
  }

 private:
  std::uint8_t history_ = 0;  // a bit for each of the last sums
  std::bitset<256> was_long_;
  std::bitset<256> was_long_twice_;
};

}  // namespace sluice::collective
