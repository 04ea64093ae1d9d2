// staggered ROUNDS
// In each round two collectors overflow, the second a little after the first. The gap sweeps from
// nothing to about 10 ms, so the second overflow lands in every phase of the first one's recovery.
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kBurst = 4;

// The even ranks send to the first collector and the odd ranks to the second.
void Round(int round, const int (&collectors)[2]) {
  Stream results(1, MPI_COMM_WORLD, round), markers(2, MPI_COMM_WORLD, round);
  const int side = Rank() % 2;
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() != collectors[side]) {
    if (side == 1) Sleep((round % 50) * (round % 50) * 4e-6);
    for (int i = 0; i < kBurst; ++i) results.Send(collectors[side]);
    markers.Send(collectors[side], 8);
    return;
  }
  const int senders = Size() / 2 - 1;
  for (int i = 0; i < senders; ++i) markers.Receive(MPI_ANY_SOURCE, 8);
  for (int i = 0; i < senders * kBurst; ++i) results.Receive(MPI_ANY_SOURCE);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 2 && Size() % 2 == 0);
  // The collectors move on each round, so that each overflow is an episode of its own.
  for (int round = 0; round < std::atoi(argv[1]); ++round) {
    Round(round, {2 * round % Size(), (2 * (round + Size() / 4) + 1) % Size()});
  }
  return Finish();
}
