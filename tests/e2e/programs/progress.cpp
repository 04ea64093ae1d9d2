// progress CASE POOL_BYTES
// Things that must happen while the other side makes no MPI call, and fairness between senders.
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kLargeBytes = 20'000'000;
int pool_bytes = 0;

int Last() { return Size() - 1; }
int Overflowing() { return 2 * pool_bytes / kResultBytes; }

// 12 MiB in all: far more than a small pool, but within the send limit.
void BlockingSends() {
  Stream stream(1);
  if (Rank() == 0) ComputeUntil("sent");
  for (int i = 0; i < 700; ++i) {
    const int size = std::vector{0, 1, kResultBytes, 64 * 1024}[i % 4];
    if (Rank() == Last()) stream.Send(0, size);
    if (Rank() == 0) stream.Receive(Last(), size);
  }
  if (Rank() == Last()) Raise("sent");
}

// Posted receives take in more than pool and send limit together, and answer a synchronous send.
void ReceiverComputes() {
  Stream stream(1);
  std::vector<int> sizes(Overflowing() + 2500, kResultBytes);
  sizes.push_back(kLargeBytes);
  if (Rank() == Last()) {
    for (int size : sizes) stream.Send(0, size);
    MPI_Ssend(stream.Next(0, 8).data(), 8, MPI_BYTE, 0, stream.tag(), MPI_COMM_WORLD);
    Raise("sent");
  } else if (Rank() == 0) {
    sizes.push_back(8);
    std::deque<Bytes> buffers;
    std::vector<MPI_Request> requests;
    for (int size : sizes) {
      MPI_Irecv(buffers.emplace_back(size).data(), size, MPI_BYTE, Last(), stream.tag(),
                MPI_COMM_WORLD, &requests.emplace_back());
    }
    ComputeUntil("sent");
    for (std::size_t i = 0; i < sizes.size(); ++i) {
      MPI_Status status;
      MPI_Wait(&requests[i], &status);
      stream.Check(buffers[i], status);
    }
  }
}

// The sender's backlog is asked for, taken from and resent, and a recovery runs, while every rank
// but the receiver computes.
void SenderComputes() {
  Stream small(1), large(2);
  if (Rank() == Last()) {
    for (int i = 0; i < Overflowing(); ++i) small.StartSend(0);
    large.StartSend(0, kLargeBytes);
    Raise("started");
  }
  if (Rank() == 0) {
    ComputeUntil("started");
    large.Receive(Last(), kLargeBytes);
    for (int i = 0; i < Overflowing(); ++i) small.Receive(Last());
    Raise("received");
  }
  ComputeUntil("received");
  small.FinishSends();
  large.FinishSends();
}

// Rank 1 (beside the collector) and the last rank queue up long backlogs. The others come later
// with a few messages each, and must not have to wait for those backlogs to end.
void NoSenderStarves() {
  constexpr int kFew = 10;
  const int many = Overflowing() + 10'000;
  const auto is_greedy = [](int rank) { return rank == 1 || rank == Last(); };
  Stream results(1), markers(2);
  for (const bool greedy : {true, false}) {
    if (Rank() != 0 && is_greedy(Rank()) == greedy) {
      for (int i = 0; i < (greedy ? many : kFew); ++i) results.StartSend(0);
      markers.StartSend(0, 8);
    }
    for (int from = 1; Rank() == 0 && from < Size(); ++from) {
      if (is_greedy(from) == greedy) markers.Receive(from, 8);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  const int total = 2 * many + (Size() - 3) * kFew;
  int awaited = total - 2 * many;
  for (int i = 0; Rank() == 0 && i < total; ++i) {
    // A sender needs a processor to resend, and rank 1's whole backlog takes only 30 ms.
    if (awaited > 0 && i > total / 4) Sleep(0.0005);
    if (is_greedy(results.Receive(MPI_ANY_SOURCE))) continue;
    EXPECT(i < total / 2);
    --awaited;
  }
  results.FinishSends();
  markers.FinishSends();
}

// Ranks wait in a receive, a probe, a barrier or at the send limit, until the test raises "go".
void Idle() {
  Stream wake(1), flood(2);
  const int flood_count = Overflowing() + 2500;
  if (Rank() == 0) {
    Raise("waiting");
    while (!IsRaised("go")) Sleep(0.1);
    for (int to : {1, 2}) wake.Send(to);
    for (int i = 0; i < flood_count; ++i) flood.Receive(Last());
  }
  if (Rank() == 2) MPI_Probe(0, wake.tag(), MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (Rank() == 1 || Rank() == 2) wake.Receive(0);
  for (int i = 0; Rank() == Last() && i < flood_count; ++i) flood.Send(0);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3);
  pool_bytes = std::atoi(argv[2]);
  const std::map<std::string, void (*)()> cases = {{"blocking-sends", BlockingSends},
                                                   {"receiver-computes", ReceiverComputes},
                                                   {"sender-computes", SenderComputes},
                                                   {"no-sender-starves", NoSenderStarves},
                                                   {"idle", Idle}};
  cases.at(argv[1])();
  return Finish();
}
