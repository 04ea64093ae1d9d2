// flood MESSAGES_EACH LATE_SECONDS PAUSE_EVERY
// Blocking sends at rank 0, which is late and then rests for a millisecond after every so many
// (0: never). Prints, as JSON, each rank's peak memory and how far it got while rank 0 was away.
#include "program.h"

using namespace sluice_test;

namespace {

long PeakResidentBytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  long kib = 0;
  status >> kib;
  return kib * 1024;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 4);
  const int each = std::atoi(argv[1]), pause_every = std::atoi(argv[3]);

  Stream results(1);
  long sent_early = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 0) {
    Sleep(std::atof(argv[2]));
    Raise("awake");
    for (int i = 0; i < each * (Size() - 1); ++i) {
      results.Receive(MPI_ANY_SOURCE);
      if (pause_every > 0 && i % pause_every == 0) Sleep(0.001);
    }
  } else {
    bool early = true;
    for (int i = 0; i < each; ++i) {
      results.Send(0);
      early = early && !IsRaised("awake");
      if (early) sent_early += kResultBytes;
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  std::printf("{\"rank\": %d, \"peak_resident_bytes\": %ld, \"bytes_sent_early\": %ld}\n", Rank(),
              PeakResidentBytes(), sent_early);
  return Finish();
}
