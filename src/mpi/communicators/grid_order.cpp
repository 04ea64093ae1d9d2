#include "mpi/communicators/grid_order.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace sluice::mpi {
namespace {

int largest_prime_factor(int number) {
  for (int factor = 2; factor <= number / factor;) {
    number % factor == 0 ? number /= factor : ++factor;
  }
  return number;
}

}  // namespace

// Each block is cut across its longest side. Large primes go first, so that the smallest blocks
// have a power of two of points if they can, as most machines have of ranks.
std::vector<int> places_in_blocks(std::span<const int> sizes) {
  const auto product = [](std::span<const int> factors) {
    return std::reduce(factors.begin(), factors.end(), 1, std::multiplies());
  };
  std::vector<int> places(product(sizes));
  for (std::vector<int> block(sizes.begin(), sizes.end()); product(block) > 1;) {
    const auto side = std::ranges::max_element(block);
    const int parts = largest_prime_factor(*side);
    *side /= parts;
    const int stride = *side * product(sizes.subspan(side - block.begin() + 1));
    const int points = product(block);
    for (int point = 0; int& place : places) place += point++ / stride % parts * points;
  }
  return places;
}

}  // namespace sluice::mpi
