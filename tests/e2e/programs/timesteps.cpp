// timesteps STEPS RESULTS_EACH [HALO_BYTES]
// The main job in small: halos, a burst at a late collector, and a reduction. Every byte is
// checked, and rank 0 prints a digest of the floating-point sums.
#include <bit>
#include <cinttypes>
#include <cmath>

#include "program.h"

using namespace sluice_test;

namespace {

double Contribution(int rank, int step) {
  return std::ldexp(static_cast<double>(Scramble(rank, step, 0) >> 11), -53) + 1;
}

void ExchangeHalos(Stream& halos, int bytes) {
  const int neighbours[] = {(Rank() + 1) % Size(), (Rank() + Size() - 1) % Size()};
  for (int to : neighbours) halos.StartSend(to, bytes);
  for (int from : neighbours) halos.Receive(from, bytes);
  halos.FinishSends();
}

double Reduce(int step) {
  double sum = Contribution(Rank(), step), expected = 0;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  for (int rank = 0; rank < Size(); ++rank) expected += Contribution(rank, step);
  EXPECT(std::abs(sum - expected) < 1e-6);
  return sum;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3 || argc == 4);
  const int steps = std::atoi(argv[1]), each = std::atoi(argv[2]);
  const int halo_bytes = argc == 4 ? std::atoi(argv[3]) : 20'000;

  Stream halos(1), results(2), markers(3);
  std::uint64_t digest = 0;
  for (int step = 0; step < steps; ++step) {
    const int collector = step * (Size() / 3 + 1) % Size();
    ExchangeHalos(halos, halo_bytes);
    if (Rank() != collector) {
      for (int i = 0; i < each; ++i) results.Send(collector);
      markers.Send(collector, 8);
    }
    digest = Scramble(digest + std::bit_cast<std::uint64_t>(Reduce(step)));
    if (Rank() == collector) {
      // Each marker is behind its sender's results, so all of those are unexpected for certain.
      for (int i = 1; i < Size(); ++i) markers.Receive(MPI_ANY_SOURCE, 8);
      for (int i = 0; i < each * (Size() - 1); ++i) results.Receive(MPI_ANY_SOURCE);
    }
  }
  std::uint64_t first = digest;
  MPI_Bcast(&first, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
  EXPECT(digest == first);
  if (Rank() == 0) std::printf("digest %016" PRIx64 "\n", digest);
  return Finish();
}
