// full_pool CASE POOL_BYTES
// Things that must work while rank 0's pool is full of messages that it wants last.
#include "full_pool.h"

using namespace sluice_test;

namespace {

void EveryoneSendsOne(Stream& wanted, int size = kResultBytes) {
  if (Rank() != 0) wanted.StartSend(0, size);
  for (int from = Size() - 1; Rank() == 0 && from > 0; --from) wanted.Receive(from, size);
  wanted.FinishSends();
}

void BySender() {
  for (int sender : {1, Size() - 1}) {
    FullPool full(0, sender);
    Stream wanted(kFillerTag);
    for (int i = 0; i < 50; ++i) {
      if (Rank() == sender) wanted.Send(0);
      if (Rank() == 0) wanted.Receive(sender);
    }
  }
}

void ByTag() {
  FullPool full(0);
  Stream first(kWantedTag), second(kWantedTag + 10);
  if (Rank() != 0) second.StartSend(0);
  EveryoneSendsOne(first);
  for (int i = 1; Rank() == 0 && i < Size(); ++i) second.Receive(MPI_ANY_SOURCE);
  second.FinishSends();
}

void ByCommunicator() {
  FullPool full(0);
  MPI_Comm other;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  Stream wanted(kFillerTag, other, 1);
  EveryoneSendsOne(wanted);
  MPI_Comm_free(&other);
}

// Held messages with different tags must still reach MPI_ANY_TAG receives in the order sent.
void AnyTag() {
  MPI_Comm other;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  FullPool full(0);
  std::vector<Stream> tags;
  for (int tag : {9, 4, 7, 5}) tags.emplace_back(tag, other);
  constexpr int kEach = 20;
  for (int i = 0; Rank() != 0 && i < kEach; ++i) tags[i % tags.size()].StartSend(0);
  std::vector<int> seen(Size());
  for (int i = 0; Rank() == 0 && i < kEach * (Size() - 1); ++i) {
    Bytes bytes(kResultBytes);
    MPI_Status status;
    MPI_Recv(bytes.data(), kResultBytes, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, other, &status);
    tags[seen[status.MPI_SOURCE]++ % tags.size()].Check(bytes, status);
  }
  for (Stream& stream : tags) stream.FinishSends();
}

void Probes() {
  FullPool full(0);
  Stream wanted(kWantedTag);
  for (const bool polling : {false, true}) {
    for (const bool wildcard : {false, true}) {
      if (Rank() != 0) wanted.StartSend(0, 1000 + Rank());
      for (int from = Size() - 1; Rank() == 0 && from > 0; --from) {
        const int source = wildcard ? MPI_ANY_SOURCE : from;
        MPI_Status status;
        if (!polling) MPI_Probe(source, kWantedTag, MPI_COMM_WORLD, &status);
        for (int found = 0; polling && !found; std::this_thread::yield()) {
          MPI_Iprobe(source, 99, MPI_COMM_WORLD, &found, &status);  // must not starve the next
          EXPECT(!found);
          MPI_Iprobe(source, kWantedTag, MPI_COMM_WORLD, &found, &status);
        }
        EXPECT(status.MPI_TAG == kWantedTag && Count(status) == 1000 + status.MPI_SOURCE);
        wanted.Receive(status.MPI_SOURCE, Count(status));
      }
      wanted.FinishSends();
      MPI_Barrier(MPI_COMM_WORLD);
    }
  }
}

void Reduction() {
  FullPool full(0);
  for (const int count : {1, 200'000}) {
    std::vector<long> mine(count), sums(count), at_root(count);
    for (int i = 0; i < count; ++i) mine[i] = Rank() + i;
    MPI_Allreduce(mine.data(), sums.data(), count, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    MPI_Reduce(mine.data(), at_root.data(), count, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    const long size = Size();
    for (int i = 0; i < count; ++i) EXPECT(sums[i] == size * (size - 1) / 2 + size * i);
    EXPECT(Rank() != 0 || at_root == sums);
  }
}

void TwoCollectors() {
  const int last = Size() - 1;
  FullPool one(0), other(last);
  if (Rank() != 0 && Rank() != last) return;
  const int peer = last - Rank();
  Stream wanted(kWantedTag);
  for (int i = 0; i < 30; ++i) {
    const int size = std::vector{0, kResultBytes, 500'000}[i % 3];
    wanted.StartSend(peer, size);
    wanted.Receive(peer, size);
    wanted.FinishSends();
  }
}

void LargerThanThePool() {
  FullPool full(0);
  Stream wanted(kWantedTag);
  const int size = pool_bytes + pool_bytes / 4 + 3;
  for (int sender : {1, Size() - 1}) {
    if (Rank() == sender) wanted.Send(0, size);
    if (Rank() == 0) wanted.Receive(sender, size);
  }
}

// Rank 0 makes no MPI call until all the sends have returned. Each that it takes past the full pool
// costs a round trip.
constexpr int kSends = 40'000;
template <int kTakenEarly>
void ManyPendingSends() {
  constexpr int kBytes = 2000;  // in all, five times the send limit
  Stream wanted(kWantedTag);
  const int sender = Size() - 1;
  {
    FullPool full(0, sender);
    for (int i = 0; Rank() == sender && i < kSends; ++i) wanted.StartSend(0, kBytes);
    if (Rank() == sender) Raise("all-started");
    ComputeUntil("all-started");
    for (int i = 0; Rank() == 0 && i < kTakenEarly; ++i) wanted.Receive(sender, kBytes);
  }
  for (int i = kTakenEarly; Rank() == 0 && i < kSends; ++i) wanted.Receive(sender, kBytes);
  wanted.FinishSends();
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 3);
  pool_bytes = std::atoi(argv[2]);
  const std::map<std::string, void (*)()> cases = {{"by-sender", BySender},
                                                   {"by-tag", ByTag},
                                                   {"by-communicator", ByCommunicator},
                                                   {"any-tag", AnyTag},
                                                   {"probes", Probes},
                                                   {"reduction", Reduction},
                                                   {"two-collectors", TwoCollectors},
                                                   {"larger-than-the-pool", LargerThanThePool},
                                                   {"many-pending-sends", ManyPendingSends<2000>},
                                                   {"all-pending-sends", ManyPendingSends<kSends>}};
  cases.at(argv[1])();
  return Finish();
}
