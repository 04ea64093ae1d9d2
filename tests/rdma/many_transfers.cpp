// Two ranks exchange messages of the least size that is read by RDMA, until the device has made
// 100,000 reads. The job fails if the resident memory of either grows after the first tenth of
// them. The reads are counted by verbs_saboteur.cpp, because a message may also fall back to TCP.
#include <dlfcn.h>

#include "e2e/programs/program.h"

using namespace sluice_test;

namespace {

constexpr int kMessageBytes = 32 << 10;  // if it is sent synchronously
constexpr int kMessagesAtOnce = 10;
constexpr long kReads = 101'000;  // a few may be given up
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

void ExchangeUntil(Stream& stream, long goal) {
  const auto own_reads = reinterpret_cast<long (*)()>(dlsym(RTLD_DEFAULT, "saboteur_reads_posted"));
  EXPECT(own_reads);
  for (long reads = 0; reads < goal;) {
    for (int round = 0; round < 10; ++round) Exchange(stream);
    reads = own_reads();
    MPI_Allreduce(MPI_IN_PLACE, &reads, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  }
  std::printf("rank %d after %ld reads: %ld KiB\n", Rank(), goal, ResidentBytes() >> 10);
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  Stream stream(1);
  ExchangeUntil(stream, kReads / 10);
  const long settled = ResidentBytes();
  ExchangeUntil(stream, kReads);
  EXPECT(ResidentBytes() - settled <= kMostGrowthBytes);
  return Finish();
}
