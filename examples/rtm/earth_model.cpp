#include "earth_model.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace rtm {
namespace {

// Lengths are in cells.
struct Layer {
  float top;     // its depth at the middle of the grid, before the dome and the fault
  float dip;     // the depth that it gains for each column
  float uplift;  // how far the dome raises it
  float speed;
};

constexpr float kSurfaceSpeed = 1900;
constexpr std::array<Layer, 8> kLayers{{
    {68, 0.00F, 0, 2100},
    {96, 0.03F, 9, 2330},
    {122, 0.05F, 20, 2160},
    {146, 0.06F, 30, 2480},
    {178, 0.07F, 44, 2760},
    {204, 0.07F, 54, 2540},
    {232, 0.07F, 64, 3000},
    {268, 0.00F, 0, 3400},
}};

float speed_at(float x, float z) {
  const float from_dome = (x - 235) / 85;
  const float dome = std::exp(-from_dome * from_dome);
  const bool beyond_fault = x > 400 + 0.45F * z;

  float speed = kSurfaceSpeed;
  for (const Layer& layer : kLayers) {
    const float slip = beyond_fault && layer.dip > 0 ? 13 : 0;
    const float top = layer.top + layer.dip * (x - kColumns / 2.0F) - layer.uplift * dome + slip;
    // A cell that the boundary crosses is a mixture, or every slope would be a staircase.
    speed = std::lerp(speed, layer.speed, std::clamp(z - top + 0.5F, 0.0F, 1.0F));
  }
  return speed;
}

// Averages slowness rather than speed, which keeps travel times right.
Field<float> blurred_along(const Field<float>& speeds, int step_x, int step_z) {
  constexpr int kRadius = 12;
  Field<float> result(kWholeWidth, kRows);
  for (int x = 0; x < kColumns; ++x) {
    for (int z = 0; z < kRows; ++z) {
      float slowness = 0;
      for (int i = -kRadius; i <= kRadius; ++i) {
        slowness += 1 / speeds[std::clamp(x + i * step_x, 0, kColumns - 1)]
                              [std::clamp(z + i * step_z, 0, kRows - 1)];
      }
      result[x][z] = (2 * kRadius + 1) / slowness;
    }
  }
  return result;
}

}  // namespace

Field<float> layered_earth() {
  Field<float> speeds(kWholeWidth, kRows);
  for (int x = 0; x < kColumns; ++x) {
    for (int z = 0; z < kRows; ++z) {
      speeds[x][z] = speed_at(static_cast<float>(x), static_cast<float>(z));
    }
  }
  return speeds;
}

Field<float> blurred(const Field<float>& speeds) {
  Field<float> result = speeds;
  for (int pass = 0; pass < 2; ++pass) result = blurred_along(blurred_along(result, 1, 0), 0, 1);
  return result;
}

}  // namespace rtm
