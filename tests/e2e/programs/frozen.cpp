// frozen posted|overflowed|clogged any|rank FIRST END, with a pool of under 1 MB
// Every rank sends to rank 0. The test freezes a machine, which cuts off the ranks from FIRST up to
// END, and rank 0 must then receive all that the others have sent.
//   posted      the receives are posted beforehand, so only the machines' credit is involved
//   overflowed  the pool has overflowed, and its slots are granted to the senders in turn
//   clogged     the pool is full of messages that are wanted last, so each one must be asked for
#include "program.h"

using namespace sluice_test;

namespace {

constexpr int kCollector = 0, kEach = 40;
constexpr int kPostedBytes = 60000;  // a few of these are all the credit of a small pool

class Collector {
 public:
  Collector(bool any_source, int first_frozen, int end_frozen)
      : any_source_(any_source), first_frozen_(first_frozen), end_frozen_(end_frozen) {}

  void post_all() {
    for (int i = 0; i < (Size() - 1) * kEach; ++i) {
      MPI_Irecv(buffers_.emplace_back(kPostedBytes).data(), kPostedBytes, MPI_BYTE,
                any_source_ ? MPI_ANY_SOURCE : 1 + i / kEach, results_.tag(), MPI_COMM_WORLD,
                &requests_.emplace_back());
    }
  }

  void receive_one(bool from_frozen_too) {
    ++received_[requests_.empty()
                    ? results_.Receive(any_source_ ? MPI_ANY_SOURCE : next_sender(from_frozen_too))
                    : complete_next(from_frozen_too)];
  }

  void receive_all(bool from_frozen_too) {
    while (next_sender(from_frozen_too) < Size()) receive_one(from_frozen_too);
  }

 private:
  bool is_frozen(int rank) const { return rank >= first_frozen_ && rank < end_frozen_; }

  int next_sender(bool frozen_too) {
    int rank = 1;
    while (rank < Size() && (received_[rank] == kEach || (is_frozen(rank) && !frozen_too))) ++rank;
    return rank;
  }

  int complete_next(bool from_frozen_too) {
    const int sender = next_sender(from_frozen_too);
    const int index = any_source_ ? completed_++ : (sender - 1) * kEach + received_[sender];
    MPI_Status status;
    MPI_Wait(&requests_[index], &status);
    results_.Check(buffers_[index], status);
    return status.MPI_SOURCE;
  }

  bool any_source_;
  int first_frozen_, end_frozen_;
  Stream results_{1};
  std::map<int, int> received_;
  std::deque<Bytes> buffers_;
  std::vector<MPI_Request> requests_;
  int completed_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  EXPECT(argc == 5);
  const std::string scene = argv[1];
  Collector collector(std::string(argv[2]) == "any", std::atoi(argv[3]), std::atoi(argv[4]));
  Stream results(1), clog(2);
  const int clog_each = scene == "clogged" ? kEach : 0;
  if (Rank() == kCollector && scene == "posted") collector.post_all();
  MPI_Barrier(MPI_COMM_WORLD);
  Raise("ready-" + std::to_string(Rank()) + "-under-" + std::to_string(getppid()));

  ComputeUntil("send");
  if (Rank() != kCollector) {
    for (int i = 0; i < clog_each; ++i) clog.StartSend(kCollector);
    const int bytes = scene == "posted" ? kPostedBytes : kResultBytes;
    for (int i = 0; i < kEach; ++i) results.StartSend(kCollector, bytes);
    Raise("sent-" + std::to_string(Rank()));
    clog.FinishSends();
    results.FinishSends();
    return Finish();
  }
  if (scene == "clogged") {
    for (int rank = 1; rank < Size(); ++rank) ComputeUntil("sent-" + std::to_string(rank));
    Sleep(0.3);
    collector.receive_one(true);  // every sender is asked, and offers its first message
  }
  Raise("sent-0");
  ComputeUntil("collect");
  collector.receive_all(false);
  Raise("heard-the-others");
  collector.receive_all(true);
  for (int i = 0; i < (Size() - 1) * clog_each; ++i) clog.Receive(MPI_ANY_SOURCE);
  return Finish();
}
