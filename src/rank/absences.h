// Guesses whether a program that leaves a call with work pending will stay away for long.
//
// If it is about to wait for that work, waking the progress thread costs several times what the
// work does, since that thread preempts its own rank. If the program computes for long, nothing
// else makes progress. Programs repeat themselves, so the guess is that they do as they did lately.
// A *spell* is a time during which such work is pending. See journal/cheap-calls.md.
#pragma once

#include <utility>

#include "base/types.h"

namespace sluice {

class Absences {
 public:
  static constexpr Duration kLong = std::chrono::microseconds(100);
  // So that a timestep which overlaps only one of its exchanges keeps that overlap.
  static constexpr int kSpellsRemembered = 8;

  // The program leaves a call with work pending, and comes back.
  void on_leave(Time now) { left_at_ = now; }
  bool is_away() const { return left_at_ != kNever; }
  void on_return(Time now) {
    if (now - std::exchange(left_at_, kNever) >= kLong) spells_to_hand_over_ = kSpellsRemembered;
  }
  void on_spell_over() { spells_to_hand_over_ -= spells_to_hand_over_ > 0; }

  bool next_may_be_long() const { return spells_to_hand_over_ > 0; }

 private:
  Time left_at_ = kNever;
  int spells_to_hand_over_ = 0;
};

}  // namespace sluice
