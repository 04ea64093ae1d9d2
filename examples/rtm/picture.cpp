#include "picture.h"

#include <png.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

namespace rtm {
namespace {

constexpr int kPixelsPerCell = 2;
constexpr int kWidth = (kColumns - 2 * kBorder) * kPixelsPerCell;
constexpr int kHeight = kImageRows * kPixelsPerCell;

using Colour = std::array<float, 3>;

// The image shows where the speed changes. Its third derivative with depth turns each change into a
// sharp line, and drops the haze that correlation leaves along the waves' paths.
Field<float> reflectivity(const Image& image) {
  constexpr int kRowsBlindedBySources = 14;
  Field<float> result(kWholeWidth, kImageRows);
  for (int x = 0; x < kColumns; ++x) {
    const std::int64_t* column = image[x];
    for (int z = kRowsBlindedBySources; z < kImageRows - 2; ++z) {
      const auto derivative = column[z + 2] - 2 * column[z + 1] + 2 * column[z - 1] - column[z - 2];
      const auto gain = static_cast<float>(z + 10);  // deep echoes are fainter
      result[x][z] = static_cast<float>(derivative) * gain * std::sqrt(gain);
    }
  }
  return result;
}

// The amplitude that only one cell in a hundred exceeds.
float loud_amplitude(const Field<float>& field) {
  std::vector<float> sizes(field.cells().size());
  std::ranges::transform(field.cells(), sizes.begin(), [](float value) { return std::abs(value); });
  const auto loud = sizes.end() - std::ssize(sizes) / 100;
  std::ranges::nth_element(sizes, loud);
  return *loud;
}

float interpolate(const Field<float>& field, float x, float z) {
  const int left = static_cast<int>(x);
  const int above = std::min(static_cast<int>(z), kImageRows - 2);
  const auto down = [&](int column) {
    return std::lerp(field[column][above], field[column][above + 1], z - static_cast<float>(above));
  };
  return std::lerp(down(left), down(left + 1), x - static_cast<float>(left));
}

// Slow rock is blue and fast rock is ochre. Reflectors darken or lighten it.
Colour colour_of(float amplitude, float speed) {
  constexpr Colour kSlow{140, 176, 204};
  constexpr Colour kFast{214, 160, 104};
  const float fastness = std::clamp((speed - 1900) / 1300, 0.0F, 1.0F);
  Colour colour{};
  for (std::size_t i = 0; i < colour.size(); ++i) {
    const float tint = std::lerp(kSlow[i], kFast[i], fastness);
    colour[i] = std::lerp(tint, amplitude > 0 ? 0.0F : 255.0F, std::tanh(std::abs(amplitude)));
  }
  return colour;
}

}  // namespace

void write_picture(const std::string& path, const Image& image, const Field<float>& speeds) {
  const Field<float> reflectors = reflectivity(image);
  const float scale = 1.5F / loud_amplitude(reflectors);
  std::vector<png_byte> pixels;
  for (int row = 0; row < kHeight; ++row) {
    for (int column = 0; column < kWidth; ++column) {
      const float x = kBorder + static_cast<float>(column) / kPixelsPerCell;
      const float z = static_cast<float>(row) / kPixelsPerCell;
      const float speed = speeds[static_cast<int>(x)][kBorder + static_cast<int>(z)];
      for (const float channel : colour_of(scale * interpolate(reflectors, x, z), speed)) {
        pixels.push_back(static_cast<png_byte>(channel));
      }
    }
  }

  png_image png{
      .version = PNG_IMAGE_VERSION, .width = kWidth, .height = kHeight, .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&png, path.c_str(), 0, pixels.data(), 0, nullptr) == 0) {
    throw std::runtime_error("cannot write " + path + ": " + png.message);
  }
}

}  // namespace rtm
