// stalled, on 8 ranks as 4 nodes, with a pool of under 1 MB
// The test stops the last node's agent, so that a recovery cannot end, and looks at what still
// moves.
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kCollector = 0, kFlooder = 2, kFloodCount = 128;
constexpr int kBystander = 4, kOnAnotherNode = 3, kOnTheSameNode = 5;

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(Size() == 8);
  Stream stream(1);
  MPI_Barrier(MPI_COMM_WORLD);
  Raise("ready-" + std::to_string(Rank()) + "-under-" + std::to_string(getppid()));

  if (Rank() == kFlooder) {
    ComputeUntil("flood");
    for (int i = 0; i < kFloodCount; ++i) stream.Send(kCollector);
    Raise("flooded");
  } else if (Rank() == kBystander) {
    ComputeUntil("chat");
    for (int to : {kOnAnotherNode, kOnTheSameNode}) stream.Send(to, 8);
  } else if (Rank() == kOnAnotherNode || Rank() == kOnTheSameNode) {
    stream.Receive(kBystander, 8);
    Raise("heard-" + std::to_string(Rank()));
  }
  ComputeUntil("collect");
  for (int i = 0; Rank() == kCollector && i < kFloodCount; ++i) stream.Receive(kFlooder);
  return Finish();
}
