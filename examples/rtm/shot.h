#pragma once

#include "wavefield.h"

namespace rtm {

// Migrates one shot: a bang at the surface, and the echoes that a line of microphones records.
// The bang is played forwards and the echoes backwards, both through the blurred earth. Wherever
// the two waves are in the same place at the same time, something reflected.
class Shot {
 public:
  static constexpr int kLegs = 5;

  // Does the forward half. The true earth serves only to make up the recording.
  Shot(const Team& team, int source_x, const Field<float>& true_earth,
       const Field<float>& blurred_earth);

  // Plays one of kLegs parts of the recording backwards. Returns what that adds to the image.
  Field<float> migrate_next_leg();

 private:
  void take_snapshot(Wavefield& wave);
  void correlate_with_last_snapshot(Field<float>& image);

  Strip strip_;
  Field<float> echoes_;  // by microphone and timestep
  std::vector<Field<float>> snapshots_;
  Wavefield backward_wave_;
  int step_;
};

}  // namespace rtm
