#include "wave/block.h"

#include <algorithm>
#include <bit>

#include "common/payload.h"

namespace bench {
namespace {

constexpr std::array kWeights{-205.F / 72, 8.F / 5, -1.F / 5, 8.F / 315, -1.F / 560};

void update_column(const float* __restrict now, float* __restrict other,
                   const float* __restrict courant_squared, int cells, std::ptrdiff_t x_stride,
                   std::ptrdiff_t y_stride) {
  for (int z = 0; z < cells; ++z) {
    float laplacian = 3 * kWeights[0] * now[z];
#pragma GCC unroll 4
    for (int i = 1; i <= Block::kReach; ++i) {
      laplacian += kWeights[i] *
                   ((now[z - i] + now[z + i]) + (now[z - i * y_stride] + now[z + i * y_stride]) +
                    (now[z - i * x_stride] + now[z + i * x_stride]));
    }
    other[z] = 2 * now[z] + courant_squared[z] * laplacian - other[z];
  }
}

}  // namespace

// Dipping layers of 1.5 to 3.9 km/s, in cells of 10 m and steps of 1 ms. The field begins as noise,
// so that every halo is new and no number is so small as to be slow.
Block::Block(int edge, std::array<int, 2> place, int threads)
    : edge_(edge),
      threads_(threads),
      origin_{place[0] * edge, place[1] * edge},
      y_stride_(edge + kGap),
      x_stride_((edge + 2 * kReach) * y_stride_ + kGap),
      now_((edge + 2 * kReach) * x_stride_ + kGap),
      courant_squared_(now_.size()) {
  for (int x = 0; x < edge; ++x) {
    for (int y = 0; y < edge; ++y) {
      for (int z = 0; z < edge; ++z) {
        const int layer = (z + (origin_[0] + x) / 8 + (origin_[1] + y) / 16) / 5 % 7;
        const float courant = static_cast<float>(1500 + 400 * layer) * 1e-4F;
        courant_squared_[column(x, y) + z] = courant * courant;
        now_[column(x, y) + z] =
            static_cast<float>(derive(1, origin_[0] + x, origin_[1] + y, z) % 2001) - 1000;
      }
    }
  }
  other_ = now_;
}

Block::Box Block::slab(int face, int depth) const {
  const int first = face % 2 == 0 ? depth : edge_ - kReach - depth;
  return face < 2 ? Box{first, first + kReach, 0, edge_} : Box{0, edge_, first, first + kReach};
}

void Block::pack(int face, std::span<float> cells) const {
  const Box box = slab(face, 0);
  float* to = cells.data();
  for (int x = box.x; x < box.end_x; ++x) {
    for (int y = box.y; y < box.end_y; ++y) to = std::copy_n(&now_[column(x, y)], edge_, to);
  }
}

void Block::unpack(int face, std::span<const float> cells) {
  const Box box = slab(face, -kReach);
  const float* from = cells.data();
  for (int x = box.x; x < box.end_x; ++x) {
    for (int y = box.y; y < box.end_y; ++y, from += edge_)
      std::copy_n(from, edge_, &now_[column(x, y)]);
  }
}

void Block::update(Box box) {
#pragma omp parallel for collapse(2) schedule(static) num_threads(threads_)
  for (int x = box.x; x < box.end_x; ++x) {
    for (int y = box.y; y < box.end_y; ++y) {
      const std::ptrdiff_t at = column(x, y);
      update_column(&now_[at], &other_[at], &courant_squared_[at], edge_, x_stride_, y_stride_);
    }
  }
}

void Block::update_inside() { update({kReach, edge_ - kReach, kReach, edge_ - kReach}); }

void Block::update_rim() {
  update(slab(0, 0));
  update(slab(1, 0));
  update({kReach, edge_ - kReach, 0, kReach});
  update({kReach, edge_ - kReach, edge_ - kReach, edge_});
}

std::uint64_t Block::digest() const {
  std::uint64_t sum = 0;
  for (int x = 0; x < edge_; ++x) {
    for (int y = 0; y < edge_; ++y) {
      for (int z = 0; z < edge_; ++z) {
        sum += derive(std::bit_cast<std::uint32_t>(now_[column(x, y) + z]), origin_[0] + x,
                      origin_[1] + y, z);
      }
    }
  }
  return sum;
}

}  // namespace bench
