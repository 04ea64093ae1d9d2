// One rank's part of a 3-D acoustic wave field, which is of 8th order in space and split in x and
// y.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace bench {

class Block {
 public:
  static constexpr int kReach = 4;
  static constexpr int kFaces = 4;  // low x, high x, low y, high y

  // Columns of cells; the ends are left out.
  struct Box {
    int x, end_x, y, end_y;
  };

  // A cube, at this place in the grid of ranks.
  Block(int edge, std::array<int, 2> place, int threads);

  [[nodiscard]] std::size_t cells_of_a_face() const { return std::size_t{kReach} * edge_ * edge_; }
  void pack(int face, std::span<float> cells) const;
  void unpack(int face, std::span<const float> cells);

  // A step is these three in turn. The first needs no halo.
  void update_inside();
  void update_rim();
  void end_step() { now_.swap(other_); }

  [[nodiscard]] double sample() const { return now_[column(1, 1) + 1]; }
  // The sum over all ranks depends on the whole field alone.
  [[nodiscard]] std::uint64_t digest() const;

 private:
  [[nodiscard]] std::ptrdiff_t column(int x, int y) const {
    return (x + kReach) * x_stride_ + (y + kReach) * y_stride_ + kGap;
  }
  // At a depth of 0 it is the block's own outermost cells, and at -kReach the halo beyond them.
  [[nodiscard]] Box slab(int face, int depth) const;
  void update(Box box);

  static constexpr int kGap = 16;  // zeroes between two columns

  int edge_;
  [[maybe_unused]] int threads_;  // if the compiler has OpenMP
  std::array<int, 2> origin_;
  std::ptrdiff_t y_stride_;
  std::ptrdiff_t x_stride_;
  std::vector<float> now_;
  std::vector<float> other_;  // the step before, which becomes the next
  std::vector<float> courant_squared_;
};

}  // namespace bench
