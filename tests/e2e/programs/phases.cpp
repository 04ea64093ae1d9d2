// phases, on 100 ranks as 100 nodes
// Rank 11 exchanges messages with every rank, and then with rank 99 alone. The test freezes the two
// relays between them, which must by then have been replaced by a direct link.
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kCaller = 11, kNeighbour = 99;
constexpr int kTooLargeForADatagram = 40000;

void Exchange(Stream& stream, int peer) {
  if (Rank() != kCaller && Rank() != peer) return;
  const int other = kCaller + peer - Rank();
  for (int i = 0; i < 4; ++i) {
    stream.Send(other, kTooLargeForADatagram);
    stream.Receive(other, kTooLargeForADatagram);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  Stream stream(1);
  for (int peer = 0; peer < Size(); ++peer) {
    if (peer != kCaller) Exchange(stream, peer);
  }
  for (int step = 0; step < 100; ++step) {
    Exchange(stream, kNeighbour);
    Sleep(0.01);
  }
  Raise("ready-" + std::to_string(Rank()) + "-under-" + std::to_string(getppid()));
  ComputeUntil("frozen");
  Exchange(stream, kNeighbour);
  if (Rank() == kCaller) Raise("exchanged");
  return Finish();
}
