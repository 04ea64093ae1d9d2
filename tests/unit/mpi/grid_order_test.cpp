#include "mpi/communicators/grid_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace sluice::mpi {
namespace {

// Pairs of neighbours on different machines, in a grid without periods.
int crossing_faces(const std::vector<int>& sizes, const std::vector<int>& places, int ranks_each) {
  const int points = static_cast<int>(places.size());
  int faces = 0;
  for (int stride = points; const int size : sizes) {
    stride /= size;
    for (int point = 0; point < points; ++point) {
      if (point / stride % size + 1 == size) continue;
      faces += places[point] / ranks_each != places[point + stride] / ranks_each;
    }
  }
  return faces;
}

std::vector<int> by_rows(std::size_t points) {
  std::vector<int> places(points);
  std::iota(places.begin(), places.end(), 0);
  return places;
}

TEST(GridOrder, GivesEachPointAPlaceOfItsOwn) {
  EXPECT_EQ(places_in_blocks({}), by_rows(1));
  for (int each = 0; each < 13 * 13 * 13; ++each) {
    std::vector<int> places =
        places_in_blocks(std::vector{1 + each % 13, 1 + each / 13 % 13, 1 + each / 169});
    std::ranges::sort(places);
    ASSERT_EQ(places, by_rows(places.size()));
  }
}

TEST(GridOrder, MakesCubesOfMachinesWhoseRanksAllowIt) {
  for (const auto& [side, block] : {std::pair{16, 2}, {16, 4}, {6, 2}, {12, 4}, {20, 4}, {9, 3}}) {
    const std::vector<int> sizes(3, side);
    EXPECT_EQ(crossing_faces(sizes, places_in_blocks(sizes), block * block * block),
              3 * side * side * (side / block - 1));
  }
}

TEST(GridOrder, LetsFewerFacesCrossThanRowsDoOnOtherMachinesToo) {
  for (const std::vector<int>& sizes : {std::vector{24, 24, 24}, {64, 64}, {32, 16, 10}}) {
    const std::vector<int> places = places_in_blocks(sizes);
    for (const int ranks_each : {6, 8, 24, 40, 96, 128}) {
      EXPECT_LT(crossing_faces(sizes, places, ranks_each),
                crossing_faces(sizes, by_rows(places.size()), ranks_each))
          << sizes[0] << ", " << ranks_each;
    }
  }
}

}  // namespace
}  // namespace sluice::mpi
