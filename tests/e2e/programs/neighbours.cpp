// neighbours CASE
// One rank's trouble must not reach the other ranks of its machine.
#include "program.h"

using namespace sluice_test;

namespace {

void Chat(Stream& stream, int caller, int echo) {
  constexpr int kTooLargeForADatagram = 40000;
  for (int i = 0; i < 500; ++i) {
    if (Rank() == caller) stream.Send(echo, kTooLargeForADatagram);
    stream.Receive(caller + echo - Rank(), kTooLargeForADatagram);
    if (Rank() == echo) stream.Send(caller, kTooLargeForADatagram);
  }
  if (Rank() == caller) Raise("chatted");
}

// Holds its rank inside an MPI call, where nothing reads the inbox.
void SlowSum(void*, void*, int*, MPI_Datatype*) {
  Raise("busy");
  ComputeUntil("chatted");
}

// On 6 ranks as 2 nodes. Two ranks chat while a flood waits for a rank that is busy.
template <int kCaller, int kFloodCount>
void BusyRank() {
  constexpr int kFlooder = 0, kBusy = 3, kPartner = 4, kEcho = 5;
  MPI_Comm pair;
  MPI_Comm_split(MPI_COMM_WORLD, Rank() == kBusy || Rank() == kPartner ? 0 : MPI_UNDEFINED, 0,
                 &pair);
  Stream stream(1);
  if (Rank() == kBusy || Rank() == kPartner) {
    MPI_Op op;
    MPI_Op_create(SlowSum, 1, &op);
    int value = 0;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, op, pair);
    for (int i = 0; Rank() == kBusy && i < kFloodCount; ++i) stream.Receive(kFlooder);
    MPI_Op_free(&op);
    MPI_Comm_free(&pair);
  } else if (Rank() == kFlooder) {
    ComputeUntil("busy");
    Sleep(0.1);
    for (int i = 0; i < kFloodCount; ++i) stream.StartSend(kBusy);
    Raise("flooded");
  }
  if (Rank() == kCaller || Rank() == kEcho) {
    ComputeUntil("flooded");
    Sleep(0.3);
    Chat(stream, kCaller, kEcho);
  }
  stream.FinishSends();
}

// On 130 ranks as 2 nodes, with a pool of under 1 MB. Only the messages to the full rank may be
// rejected, and the test counts them.
void FullRank() {
  constexpr int kFlooder = 65, kCaller = 66, kFull = 0, kEcho = 64;
  constexpr int kFloodCount = 128;
  Stream stream(1);
  if (Rank() == kFlooder) {
    for (int i = 0; i < kFloodCount; ++i) stream.Send(kFull);
    Raise("flooded");
  } else if (Rank() == kFull) {
    ComputeUntil("chatted");
    for (int i = 0; i < kFloodCount; ++i) stream.Receive(kFlooder);
  } else if (Rank() == kCaller || Rank() == kEcho) {
    ComputeUntil("flooded");
    Sleep(1);
    Chat(stream, kCaller, kEcho);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 2);
  const std::map<std::string, void (*)()> cases{{"busy-rank", BusyRank<1, 2000>},
                                                {"busy-rank-and-its-sender", BusyRank<0, 1200>},
                                                {"full-rank", FullRank}};
  cases.at(argv[1])();
  return Finish();
}
