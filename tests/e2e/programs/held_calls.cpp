// held_calls CASE POOL_BYTES
// MPI's less common calls while rank 0's pool is full, so that all messages for it are still held
// by their senders.
#include <array>
#include <atomic>
#include <numeric>

#include "full_pool.h"

using namespace sluice_test;

namespace {

constexpr std::array kSizes = {0, 8, kResultBytes, 300'000};

bool WaitAndSeeIfCancelled(MPI_Request& request, MPI_Status& status) {
  int cancelled = 0;
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled != 0;
}

bool Cancel(MPI_Request& request) {
  MPI_Status status;
  MPI_Cancel(&request);
  return WaitAndSeeIfCancelled(request, status);
}

// A held message can always be cancelled: when the receiver has not heard of it, when it has probed
// it, and while the receiver computes.
void CancelSendsBegunWith(decltype(MPI_Isend) start_send, const std::string& name) {
  Stream wanted(kWantedTag);
  for (const bool probed : {false, true}) {
    for (const int size : kSizes) {
      const Bytes unwanted(size);
      MPI_Request request = MPI_REQUEST_NULL;
      if (Rank() != 0) {
        start_send(unwanted.data(), size, MPI_BYTE, 0, kWantedTag, MPI_COMM_WORLD, &request);
        wanted.StartSend(0, 100);
      }
      for (int from = 1; probed && Rank() == 0 && from < Size(); ++from) {
        MPI_Status status;
        MPI_Probe(from, kWantedTag, MPI_COMM_WORLD, &status);
        EXPECT(Count(status) == size);
      }
      MPI_Barrier(MPI_COMM_WORLD);
      const std::string flag = name + std::to_string(2 * size + (probed ? 1 : 0)) + "-";
      if (Rank() != 0) {
        EXPECT(Cancel(request));
        Raise(flag + std::to_string(Rank()));
      }
      for (int from = 1; Rank() == 0 && from < Size(); ++from) {
        ComputeUntil(flag + std::to_string(from));
        wanted.Receive(from, 100);
      }
      wanted.FinishSends();
    }
  }
}

// Each sender first queues more than the whole pool, so that nothing behind that can be granted.
// With a small pool that leaves room for copies, so a small standard send is copied at once.
void CancelSends() {
  FullPool full(0);
  Stream ahead(kWantedTag + 10);
  const int each = pool_bytes / kResultBytes + 1;
  for (int i = 0; Rank() != 0 && i < each; ++i) ahead.StartSend(0);
  CancelSendsBegunWith(MPI_Issend, "synchronous-");
  CancelSendsBegunWith(MPI_Isend, "standard-");
  for (int i = 0; Rank() == 0 && i < each * (Size() - 1); ++i) ahead.Receive(MPI_ANY_SOURCE);
  ahead.FinishSends();
}

// The cancellation races with the search for the message. Either way it is received exactly once.
void CancelReceives() {
  FullPool full(0);
  Stream wanted(kWantedTag);
  for (int round = 0; round < 40; ++round) {
    const int size = kSizes[round % kSizes.size()];
    if (Rank() != 0) wanted.StartSend(0, size);
    for (int from = 1; Rank() == 0 && from < Size(); ++from) {
      Bytes bytes(size);
      MPI_Request request;
      MPI_Status status;
      MPI_Irecv(bytes.data(), size, MPI_BYTE, from, kWantedTag, MPI_COMM_WORLD, &request);
      if (round % 3 != 0) Sleep(round * 10e-6);
      MPI_Cancel(&request);
      if (WaitAndSeeIfCancelled(request, status)) {
        EXPECT(bytes == Bytes(size));
        wanted.Receive(from, size);
      } else {
        wanted.Check(bytes, status);
      }
    }
    wanted.FinishSends();
  }
}

// A claimed message is out of reach of other receives, and of its sender's cancellation.
void MatchedProbes() {
  FullPool full(0);
  for (const int size : kSizes) {
    Stream first(kWantedTag, MPI_COMM_WORLD, 1), second(kWantedTag, MPI_COMM_WORLD, 2);
    const Bytes out = first.Next(0, size);
    MPI_Request request = MPI_REQUEST_NULL;
    if (Rank() != 0) {
      MPI_Isend(out.data(), size, MPI_BYTE, 0, kWantedTag, MPI_COMM_WORLD, &request);
      second.StartSend(0, 100);
    }
    std::vector<MPI_Message> claimed(Size());
    for (int from = Size() - 1; Rank() == 0 && from > 0; --from) {
      MPI_Status status;
      if (from % 2 == 0) MPI_Mprobe(from, kWantedTag, MPI_COMM_WORLD, &claimed[from], &status);
      for (int found = 0; from % 2 != 0 && !found; std::this_thread::yield()) {
        MPI_Improbe(from, kWantedTag, MPI_COMM_WORLD, &found, &claimed[from], &status);
      }
      EXPECT(Count(status) == size);
      second.Receive(from, 100);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (Rank() != 0) MPI_Cancel(&request);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Status status;
    for (int from = 1; Rank() == 0 && from < Size(); ++from) {
      Bytes bytes(size);
      MPI_Mrecv(bytes.data(), size, MPI_BYTE, &claimed[from], &status);
      first.Check(bytes, status);
    }
    EXPECT(!WaitAndSeeIfCancelled(request, status));
    second.FinishSends();
  }
}

// Far more patterns are polled in turn than a rank searches for at once, and only one has a
// message.
void ManyPatterns() {
  constexpr int kPatterns = 5000, kFirstTag = 1000;
  FullPool full(0);
  const int sender = Size() - 1;
  for (const int source : {MPI_ANY_SOURCE, sender}) {
    Stream wanted(kFirstTag + kPatterns / 2);
    if (Rank() == sender) wanted.StartSend(0, 100);
    int found = 0;
    for (int i = 0; Rank() == 0 && !found; ++i) {
      MPI_Iprobe(source, kFirstTag + i % kPatterns, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    }
    if (found) wanted.Receive(sender, 100);
    wanted.FinishSends();
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

MPI_Datatype EveryNth(int count, int stride) {
  MPI_Datatype type;
  MPI_Type_vector(count, 1, stride, MPI_INT, &type);
  MPI_Type_commit(&type);
  return type;
}

// The two sides have different gaps, and the sender's type is freed while its message is held.
void DerivedDatatypes() {
  FullPool full(0);
  for (const int count : {1, 2000, 100'000}) {
    std::vector<int> values(3 * static_cast<std::size_t>(count));
    std::iota(values.begin(), values.end(), Rank());
    MPI_Datatype type = EveryNth(count, Rank() == 0 ? 2 : 3);
    MPI_Request request = MPI_REQUEST_NULL;
    if (Rank() != 0) MPI_Isend(values.data(), 1, type, 0, kWantedTag, MPI_COMM_WORLD, &request);
    if (Rank() != 0) MPI_Type_free(&type);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int from = 1; Rank() == 0 && from < Size(); ++from) {
      MPI_Recv(values.data(), 1, type, from, kWantedTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      for (int i = 0; i < 3 * count; ++i) {
        EXPECT(values[i] == (i % 2 == 0 && i < 2 * count ? 3 * (i / 2) + from : i));
      }
    }
    if (Rank() == 0) MPI_Type_free(&type);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
}

// Writes two decimal numbers one after the other, which is associative but not commutative.
struct Digits {
  long value, scale;
};

void Append(void* in, void* in_out, int* count, MPI_Datatype* /*type*/) {
  for (int i = 0; i < *count; ++i) {
    const Digits& left = static_cast<Digits*>(in)[i];
    Digits& right = static_cast<Digits*>(in_out)[i];
    right = {left.value * right.scale + right.value, left.scale * right.scale};
  }
}

void ExpectDigitsOf(int ranks, const std::vector<Digits>& results) {
  for (std::size_t i = 0; i < results.size(); ++i) {
    long expected = 0;
    for (int rank = 0; rank < ranks; ++rank) expected = 10 * expected + (rank + i) % 10;
    EXPECT(results[i].value == expected);
  }
}

void UserReductions() {
  FullPool root(0), last(Size() - 1);
  MPI_Datatype type;
  MPI_Op op;
  MPI_Type_contiguous(2, MPI_LONG, &type);
  MPI_Type_commit(&type);
  MPI_Op_create(Append, 0, &op);
  for (const int count : {1, 500, 50'000}) {
    std::vector<Digits> mine(count), at_root(count), prefix(count), everywhere(count);
    for (int i = 0; i < count; ++i) mine[i] = {(Rank() + i) % 10, 10};
    MPI_Request request;
    MPI_Iallreduce(mine.data(), everywhere.data(), count, type, op, MPI_COMM_WORLD, &request);
    MPI_Reduce(mine.data(), at_root.data(), count, type, op, 0, MPI_COMM_WORLD);
    MPI_Scan(mine.data(), prefix.data(), count, type, op, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    ExpectDigitsOf(Size(), everywhere);
    ExpectDigitsOf(Rank() + 1, prefix);
    if (Rank() == 0) ExpectDigitsOf(Size(), at_root);
  }
  MPI_Op_free(&op);
  MPI_Type_free(&type);
}

// One rank finishes the collectives while all the others, the full one among them, make no MPI
// call.
void CollectivesWhileComputing() {
  FullPool full(0);
  const int size = Size(), waiter = size - 1;
  for (const int count : {1, 2000, 100'000}) {
    std::vector<int> sums(count, Rank()), news(count, Rank());
    const std::vector<int> out(static_cast<std::size_t>(count) * size, Rank());
    std::vector<int> exchanged(out.size()), gathered(out.size());
    std::array<MPI_Request, 5> requests{};
    MPI_Iallreduce(MPI_IN_PLACE, sums.data(), count, MPI_INT, MPI_SUM, MPI_COMM_WORLD,
                   &requests[0]);
    MPI_Ibcast(news.data(), count, MPI_INT, 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Ialltoall(out.data(), count, MPI_INT, exchanged.data(), count, MPI_INT, MPI_COMM_WORLD,
                  &requests[2]);
    MPI_Iallgather(out.data(), count, MPI_INT, gathered.data(), count, MPI_INT, MPI_COMM_WORLD,
                   &requests[3]);
    MPI_Ibarrier(MPI_COMM_WORLD, &requests[4]);
    const std::string flag = "finished-" + std::to_string(count);
    if (Rank() != waiter) ComputeUntil(flag);
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    Raise(flag);
    EXPECT(sums == std::vector(count, size * (size - 1) / 2) && news == std::vector(count, 1));
    for (int i = 0; i < count * size; ++i) EXPECT(exchanged[i] == i / count);
    EXPECT(gathered == exchanged);
  }
}

constexpr int kThreads = 4, kRounds = 12;

// Each thread has a stream of its own, and all compete for the messages on one more communicator.
void WorkInThread(int thread, MPI_Comm own, MPI_Comm shared, std::atomic<long>& claimed_tags) {
  Stream stream(kWantedTag + 10 + thread);
  std::vector<int> tags(kRounds), sums(kRounds, thread);
  std::vector<MPI_Request> requests(2 * kRounds, MPI_REQUEST_NULL);
  for (int round = 0; round < kRounds; ++round) {
    const int size = kSizes[(round + thread) % kSizes.size()];
    if (Rank() != 0) {
      tags[round] = 1000 * Rank() + round * kThreads + thread;
      MPI_Issend(&tags[round], 1, MPI_INT, 0, tags[round], shared, &requests[2 * round]);
      stream.Send(0, size);
    }
    for (int from = 1; Rank() == 0 && from < Size(); ++from) stream.Receive(from, size);
    for (int i = 1; Rank() == 0 && i < Size(); ++i) {
      MPI_Message message;
      MPI_Status status;
      int tag = 0;
      MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, shared, &message, &status);
      MPI_Mrecv(&tag, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
      EXPECT(tag == status.MPI_TAG && tag / 1000 == status.MPI_SOURCE);
      claimed_tags += tag;
    }
    MPI_Iallreduce(MPI_IN_PLACE, &sums[round], 1, MPI_INT, MPI_SUM, own, &requests[2 * round + 1]);
  }
  MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
  EXPECT(sums == std::vector(kRounds, thread * Size()));
}

void Threads() {
  std::array<MPI_Comm, kThreads + 1> comms{};
  for (MPI_Comm& comm : comms) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  FullPool full(0);
  std::atomic<long> claimed_tags = 0;
  std::vector<std::thread> threads;
  for (int i = 0; i < kThreads; ++i) {
    threads.emplace_back(WorkInThread, i, comms[i], comms.back(), std::ref(claimed_tags));
  }
  for (std::thread& thread : threads) thread.join();
  long sent_tags = 0;
  for (int from = 1; from < Size(); ++from) {
    for (int i = 0; i < kRounds * kThreads; ++i) sent_tags += 1000 * from + i;
  }
  EXPECT(Rank() != 0 || claimed_tags == sent_tags);
  for (MPI_Comm& comm : comms) MPI_Comm_free(&comm);
}

}  // namespace

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  EXPECT(argc == 3 && provided == MPI_THREAD_MULTIPLE);
  pool_bytes = std::atoi(argv[2]);
  const std::map<std::string, void (*)()> cases = {{"cancel-sends", CancelSends},
                                                   {"cancel-receives", CancelReceives},
                                                   {"matched-probes", MatchedProbes},
                                                   {"many-patterns", ManyPatterns},
                                                   {"derived-datatypes", DerivedDatatypes},
                                                   {"user-reductions", UserReductions},
                                                   {"collectives", CollectivesWhileComputing},
                                                   {"threads", Threads}};
  cases.at(argv[1])();
  return Finish();
}
