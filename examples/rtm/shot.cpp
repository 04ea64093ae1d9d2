#include "shot.h"

#include <cmath>
#include <numbers>

namespace rtm {
namespace {

constexpr int kSteps = 2000;
constexpr int kStepsPerSnapshot = 8;
constexpr int kSurface = kBorder + 2;  // the row of the source and the microphones

float ricker_wavelet(int step) {
  constexpr float kPeakHertz = 18;
  const float cycles = static_cast<float>(step) * kStepSeconds * kPeakHertz - 1.2F;
  const float phase = std::numbers::pi_v<float> * cycles;
  return (1 - 2 * phase * phase) * std::exp(-phase * phase);
}

// Fades out what was heard early and far from the source. Those waves grazed the layers instead of
// bouncing off them, and would smear the image.
float mute(int offset_cells, int step) {
  constexpr float kMetresPerSecond = 1400;
  constexpr float kFadeSeconds = 0.2F;
  const float from = static_cast<float>(std::abs(offset_cells)) * kCellMetres / kMetresPerSecond;
  return std::clamp((static_cast<float>(step) * kStepSeconds - from) / kFadeSeconds, 0.0F, 1.0F);
}

}  // namespace

Shot::Shot(const Team& team, int source_x, const Field<float>& true_earth,
           const Field<float>& blurred_earth)
    : strip_(team.strip()),
      echoes_(strip_, kSteps),
      backward_wave_(team, blurred_earth),
      step_(kSteps) {
  Wavefield true_wave(team, true_earth);
  Wavefield forward_wave(team, blurred_earth);
  for (int step = 0; step < kSteps; ++step) {
    for (Wavefield* wave : {&true_wave, &forward_wave}) {
      wave->advance();
      if (strip_.contains(source_x)) (*wave)[source_x][kSurface] += ricker_wavelet(step);
    }
    // The blurred earth has no echoes, so the difference leaves nothing but echoes.
    for (int x = strip_.begin; x < strip_.end; ++x) {
      const float echo = true_wave[x][kSurface] - forward_wave[x][kSurface];
      echoes_[x][step] = echo * mute(x - source_x, step);
    }
    if (step % kStepsPerSnapshot == 0) take_snapshot(forward_wave);
  }
}

Field<float> Shot::migrate_next_leg() {
  static_assert(kSteps % kLegs == 0);
  Field<float> image(strip_, kImageRows);
  for (int i = 0; i < kSteps / kLegs; ++i) {
    --step_;
    backward_wave_.advance();
    for (int x = strip_.begin; x < strip_.end; ++x) {
      backward_wave_[x][kSurface] += echoes_[x][step_];
    }
    if (step_ % kStepsPerSnapshot == 0) correlate_with_last_snapshot(image);
  }
  return image;
}

void Shot::take_snapshot(Wavefield& wave) {
  Field<float>& snapshot = snapshots_.emplace_back(strip_, kImageRows);
  for (int x = strip_.begin; x < strip_.end; ++x) {
    std::copy_n(wave[x] + kBorder, kImageRows, snapshot[x]);
  }
}

void Shot::correlate_with_last_snapshot(Field<float>& image) {
  const Field<float>& forward = snapshots_.back();
  for (int x = strip_.begin; x < strip_.end; ++x) {
    const float* backward = backward_wave_[x] + kBorder;
    for (int z = 0; z < kImageRows; ++z) image[x][z] += forward[x][z] * backward[z];
  }
  snapshots_.pop_back();
}

}  // namespace rtm
