// extra_memory SCENE: rank 0 prints how much memory it took outside its pool.
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "program.h"

using namespace sluice_test;

namespace {

long ResidentKib() {
  long size = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * getpagesize() >> 10;
}

long PeakKib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

// Two ranks swap 200 MiB.
void Swap(const std::string& call) {
  constexpr int kBytes = 200 << 20;
  const int peer = 1 - Rank();
  std::vector<char> data(kBytes, static_cast<char>(Rank())), other(call == "sendrecv" ? kBytes : 0);
  const long before = ResidentKib();
  if (call == "sendrecv") {
    MPI_Sendrecv(data.data(), kBytes, MPI_BYTE, peer, 0, other.data(), kBytes, MPI_BYTE, peer, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    data.swap(other);
  } else if (call == "sendrecv-replace") {
    MPI_Sendrecv_replace(data.data(), kBytes, MPI_BYTE, peer, 0, peer, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  } else {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Isendrecv_replace(data.data(), kBytes, MPI_BYTE, peer, 0, peer, 0, MPI_COMM_WORLD,
                          &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  EXPECT(data.front() == peer && data.back() == peer);
  if (Rank() == 0) std::printf("%ld KiB, %ld stay\n", PeakKib() - before, ResidentKib() - before);
}

// Rank 0 swaps a large message with each of the others. The first half pay for what is set up once.
void MeetPeers() {
  constexpr int kBytes = 200'000;
  Stream stream(1);
  if (Rank() != 0) {
    stream.Receive(0, kBytes);
    stream.Send(0, kBytes);
    return;
  }
  const int half = Size() / 2;
  long before = 0;
  for (int peer = 1; peer < Size(); ++peer) {
    if (peer == half) before = ResidentKib();
    stream.Send(peer, kBytes);
    stream.Receive(peer, kBytes);
  }
  std::printf("%ld KiB for each peer\n", (ResidentKib() - before) / (Size() - half));
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const std::string scene = argv[1];
  if (scene == "peers") {
    MeetPeers();
  } else {
    Swap(scene);
  }
  return Finish();
}
