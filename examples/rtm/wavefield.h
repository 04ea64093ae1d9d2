#pragma once

#include "team.h"

namespace rtm {

inline constexpr float kStepSeconds = 0.0012F;

// One rank's strip of a sound wave: finite differences, eighth order in space and second in time.
class Wavefield {
 public:
  Wavefield(const Team& team, const Field<float>& speeds);

  // Swaps halos with the neighbours and moves one timestep on. The whole team calls it.
  void advance();

  // The pressures down column x.
  float* operator[](int x) { return now_[x]; }

 private:
  void swap_halos();

  const Team& team_;
  Field<float> now_;
  Field<float> before_;
  Field<float> courant_squared_;
  Field<float> damping_;
};

}  // namespace rtm
