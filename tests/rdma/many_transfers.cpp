// Two ranks send each other 100,000 messages in all, of the least size that is read by RDMA. The
// job fails if the resident memory of either grows after the first tenth of them.
#include "e2e/programs/program.h"

using namespace sluice_test;

namespace {

constexpr int kMessageBytes = 32 << 10;  // if it is sent synchronously
constexpr int kMessagesAtOnce = 10;
constexpr int kRounds = 100'000 / 2 / kMessagesAtOnce;
// A leak of 12 bytes for each message that a rank sends or receives would exceed this.
constexpr long kMostGrowthBytes = 1 << 20;

long ResidentBytes() {
  long pages = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> pages >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

void Exchange(Stream& stream) {
  const int peer = 1 - Rank();
  std::vector<Bytes> outgoing, incoming(kMessagesAtOnce, Bytes(kMessageBytes));
  MPI_Request sends[kMessagesAtOnce], receives[kMessagesAtOnce];
  for (int i = 0; i < kMessagesAtOnce; ++i) {
    MPI_Irecv(incoming[i].data(), kMessageBytes, MPI_BYTE, peer, stream.tag(), MPI_COMM_WORLD,
              &receives[i]);
    MPI_Issend(outgoing.emplace_back(stream.Next(peer, kMessageBytes)).data(), kMessageBytes,
               MPI_BYTE, peer, stream.tag(), MPI_COMM_WORLD, &sends[i]);
  }
  MPI_Status statuses[kMessagesAtOnce];
  MPI_Waitall(kMessagesAtOnce, receives, statuses);
  MPI_Waitall(kMessagesAtOnce, sends, MPI_STATUSES_IGNORE);
  for (int i = 0; i < kMessagesAtOnce; ++i) stream.Check(incoming[i], statuses[i]);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  Stream stream(1);
  long settled = 0;
  for (int round = 1; round <= kRounds; ++round) {
    Exchange(stream);
    if (round == kRounds / 10) settled = ResidentBytes();
    if (round % (kRounds / 10) != 0) continue;
    std::printf("rank %d, round %d: %ld KiB\n", Rank(), round, ResidentBytes() >> 10);
    std::fflush(stdout);
  }
  EXPECT(ResidentBytes() - settled <= kMostGrowthBytes);
  return Finish();
}
