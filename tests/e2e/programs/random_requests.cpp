// random_requests SEED ROUNDS POOL_BYTES
// Threads start, cancel, free, test and wait for the same requests by every means, while rank 0's
// pool is full and the paths to the other ranks are blocked now and then. Each sender ends by
// telling its receivers what it was told about each message, and they compare that with what they
// got.
//
// The seed decides what each thread does, but not how the threads interleave.
#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <list>
#include <numeric>
#include <random>

#include "full_pool.h"

using namespace sluice_test;

namespace {

constexpr int kLanes = 2;  // each has a communicator, and a sending and a receiving thread
constexpr int kTags = 3, kLedgerTag = kTags;
constexpr std::array kSizes = {8, 8, 200, 3000, 9000, 60'000, 65'536, 65'537, 150'000};
constexpr int kLongest = kSizes.back();

enum Fate : unsigned char { kSent, kNotSent, kUnknown };

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}
  int Below(std::size_t limit) { return static_cast<int>(engine_() % limit); }
  bool OneIn(int times) { return Below(times) == 0; }
  void Dawdle() {
    if (OneIn(3)) Sleep(1e-6 * Below(500));
  }

 private:
  std::mt19937_64 engine_;
};

void Must(int code) { EXPECT(code == MPI_SUCCESS); }

bool WasCancelled(const MPI_Status& status) {
  int cancelled = 0;
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled != 0;
}

int TagOf(std::uint32_t number) { return static_cast<int>(Scramble(number) % kTags); }

// It begins with its number, which decides all the rest.
Bytes MessageOf(int from, int to, std::uint32_t number) {
  Bytes bytes = Payload(from, to, number, kSizes[Scramble(from, to, number) % kSizes.size()]);
  std::memcpy(bytes.data(), &number, sizeof number);
  return bytes;
}

struct Operation {
  Bytes buffer;
  MPI_Request request = MPI_REQUEST_NULL;
  bool is_persistent = false;
  bool is_buffered = false;
  int peer = 0;
  std::uint32_t number = 0;
  bool was_cancel_called = false;
  MPI_Status status{};
};

// Completes them all, by one family of calls. The last is a generalized request.
void Complete(int means, std::vector<MPI_Request>& requests, std::vector<MPI_Status>& statuses) {
  const int count = static_cast<int>(requests.size());
  std::vector<MPI_Status> some(count);
  std::vector<int> indices(count);
  int flag = 0;
  if (means == 0) return Must(MPI_Waitall(count, requests.data(), statuses.data()));
  while (means == 1 && !flag) Must(MPI_Testall(count, requests.data(), &flag, statuses.data()));
  for (int left = means == 1 ? 0 : count; left > 0;) {
    int done = 1;
    indices[0] = count - left;
    MPI_Request* next = &requests[count - left];
    if (means == 2) Must(MPI_Waitany(count, requests.data(), indices.data(), some.data()));
    if (means == 3) Must(MPI_Testany(count, requests.data(), indices.data(), &done, some.data()));
    if (means == 4) Must(MPI_Waitsome(count, requests.data(), &done, indices.data(), some.data()));
    if (means == 5) Must(MPI_Testsome(count, requests.data(), &done, indices.data(), some.data()));
    if (means == 6) Must(MPI_Wait(next, some.data()));
    if (means == 7) Must(MPI_Test(next, &done, some.data()));
    if (means == 8) Must(MPI_Request_get_status(*next, &done, some.data()));
    if (means == 8 && done) {
      std::this_thread::yield();
      MPI_Status again;
      Must(MPI_Wait(next, &again));
      EXPECT(WasCancelled(again) == WasCancelled(some[0]));
    }
    for (int i = 0; i < done; ++i) statuses[indices[i]] = some[i];
    left -= done;
    if (done == 0) std::this_thread::yield();
  }
}

// Another thread cancels some and looks at others meanwhile. It may use a handle only while that is
// sure to be valid: if it is persistent, or while a call for all of them still lacks the gate. It
// deals with the other handles beforehand.
void CompleteBesideAMeddler(Dice& dice, std::list<Operation>& operations, int cancels_one_in) {
  const int means = dice.OneIn(3) ? 0 : dice.Below(9);
  std::vector<MPI_Request> requests;
  std::vector<Operation*> shared;
  for (Operation& operation : operations) {
    requests.push_back(operation.request);
    operation.was_cancel_called = dice.OneIn(cancels_one_in);
    if (operation.is_persistent || means < 2) {
      shared.push_back(&operation);
    } else if (operation.was_cancel_called) {
      dice.Dawdle();
      Must(MPI_Cancel(&operation.request));
    }
  }
  MPI_Request gate = MPI_REQUEST_NULL;
  const auto query = [](void*, MPI_Status*) {
    std::this_thread::yield();
    return MPI_SUCCESS;
  };
  Must(MPI_Grequest_start(
      query, [](void*) { return MPI_SUCCESS; }, [](void*, int) { return MPI_SUCCESS; }, nullptr,
      &gate));
  requests.push_back(gate);
  std::thread meddler([&, own = Dice(dice.Below(1 << 30))]() mutable {
    const auto meddle = [&](Operation* operation) {
      own.Dawdle();
      int flag = 0;
      if (own.OneIn(8)) Must(MPI_Request_get_status(operation->request, &flag, MPI_STATUS_IGNORE));
      for (int times = 1 + own.Below(2); operation->was_cancel_called && times > 0; --times) {
        Must(MPI_Cancel(&operation->request));
      }
    };
    const auto gate_opens = std::partition(shared.begin(), shared.end(), [&](Operation* each) {
      return !each->is_persistent || own.OneIn(2);
    });
    std::for_each(shared.begin(), gate_opens, meddle);
    Must(MPI_Grequest_complete(gate));
    std::for_each(gate_opens, shared.end(), meddle);
  });
  std::vector<MPI_Status> statuses(requests.size());
  Complete(means, requests, statuses);
  meddler.join();
  auto status = statuses.begin();
  for (Operation& operation : operations) {
    operation.status = *status++;
    EXPECT(operation.was_cancel_called || !WasCancelled(operation.status));
    if (operation.is_persistent) Must(MPI_Request_free(&operation.request));
  }
}

class Sender {
 public:
  Sender(MPI_Comm comm, std::uint64_t seed) : comm_(comm), dice_(seed), fates_(Size()) {}

  void Run(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      std::list<Operation> sends;
      for (int count = 1 + dice_.Below(8); count > 0; --count) Start(sends);
      CompleteBesideAMeddler(dice_, sends, 2);
      for (Operation& send : sends) {
        fates_[send.peer][send.number] = WasCancelled(send.status) ? kNotSent : kSent;
        std::ranges::fill(send.buffer, 0);
      }
    }
    for (int peer = 0; peer < Size(); ++peer) {
      const int count = static_cast<int>(fates_[peer].size());
      Must(MPI_Send(fates_[peer].data(), count, MPI_BYTE, peer, kLedgerTag, comm_));
    }
  }

 private:
  void Start(std::list<Operation>& sends) {
    constexpr std::array kStarts = {MPI_Isend,     MPI_Issend,     MPI_Ibsend,
                                    MPI_Send_init, MPI_Ssend_init, MPI_Bsend_init};
    constexpr std::array kBlocking = {MPI_Send, MPI_Ssend, MPI_Bsend};
    const int peer = dice_.OneIn(3) ? 0 : dice_.Below(Size());
    const auto number = static_cast<std::uint32_t>(fates_[peer].size());
    Fate& fate = fates_[peer].emplace_back(kSent);
    const int way = dice_.Below(kStarts.size());
    Operation send{.buffer = MessageOf(Rank(), peer, number),
                   .is_persistent = way >= 3,
                   .is_buffered = way % 3 == 2,
                   .peer = peer,
                   .number = number};
    const void* data = send.buffer.data();
    const int size = static_cast<int>(send.buffer.size());
    const bool blocks = dice_.OneIn(8);
    int code = blocks
                   ? kBlocking[way % 3](data, size, MPI_BYTE, peer, TagOf(number), comm_)
                   : kStarts[way](data, size, MPI_BYTE, peer, TagOf(number), comm_, &send.request);
    if (!blocks && send.is_persistent) code = MPI_Start(&send.request);
    if (code != MPI_SUCCESS) {
      MPI_Error_class(code, &code);
      EXPECT(send.is_buffered && code == MPI_ERR_BUFFER);
      fate = kNotSent;
    } else if (!blocks && !dice_.OneIn(5)) {
      return sends.push_back(std::move(send));
    } else if (!blocks && dice_.OneIn(2)) {
      dice_.Dawdle();
      Must(MPI_Cancel(&send.request));
      fate = kUnknown;
    }
    if (send.request != MPI_REQUEST_NULL) Must(MPI_Request_free(&send.request));
    if (blocks || send.is_buffered) {
      std::ranges::fill(send.buffer, 0);
    } else {
      still_lent_.push_back(std::move(send.buffer));
    }
  }

  MPI_Comm comm_;
  Dice dice_;
  std::vector<std::vector<Fate>> fates_;
  std::vector<Bytes> still_lent_;
};

// It blocks only for a source whose ledger is still to come, and with any tag, so that it cannot
// hang if messages are cancelled. A ledger is thus the last that comes from its source.
class Receiver {
 public:
  Receiver(MPI_Comm comm, std::uint64_t seed) : comm_(comm), dice_(seed), got_(Size()) {
    for (int peer = 0; peer < Size(); ++peer) open_.push_back(peer);
  }

  void Run() {
    while (!open_.empty()) {
      dice_.Dawdle();
      dice_.OneIn(2) ? Probe() : PostSeveral();
    }
  }

 private:
  int Source() { return dice_.OneIn(2) ? MPI_ANY_SOURCE : open_[dice_.Below(open_.size())]; }
  int Tag() { return dice_.OneIn(2) ? MPI_ANY_TAG : dice_.Below(kTags); }

  void Probe() {
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Status status;
    int found = 1;
    if (dice_.OneIn(4)) {
      Must(MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm_, &message, &status));
    } else {
      const int source = Source();
      const int tag = Tag();
      if (dice_.OneIn(4)) Must(MPI_Iprobe(source, tag, comm_, &found, &status));
      Must(MPI_Improbe(source, tag, comm_, &found, &message, &status));
    }
    if (!found) return;
    dice_.Dawdle();
    const int size = Count(status);
    std::list<Operation> receives{{.buffer = Bytes(size)}};
    Operation& receive = receives.front();
    if (dice_.OneIn(2)) {
      Must(MPI_Mrecv(receive.buffer.data(), size, MPI_BYTE, &message, &receive.status));
    } else {
      Must(MPI_Imrecv(receive.buffer.data(), size, MPI_BYTE, &message, &receive.request));
      CompleteBesideAMeddler(dice_, receives, 2);
    }
    Note(receive);
  }

  void PostSeveral() {
    std::list<Operation> receives;
    for (int count = 1 + dice_.Below(4); count > 0; --count) {
      Operation& receive = receives.emplace_back(Operation{.buffer = Bytes(kLongest)});
      receive.is_persistent = dice_.OneIn(2);
      Must((receive.is_persistent ? MPI_Recv_init : MPI_Irecv)(
          receive.buffer.data(), kLongest, MPI_BYTE, Source(), Tag(), comm_, &receive.request));
      if (receive.is_persistent) Must(MPI_Startall(1, &receive.request));
    }
    CompleteBesideAMeddler(dice_, receives, 1);
    for (Operation& receive : receives) {
      if (!WasCancelled(receive.status)) Note(receive);
    }
  }

  void Note(Operation& receive) {
    const int from = receive.status.MPI_SOURCE;
    EXPECT(!WasCancelled(receive.status) && std::ranges::count(open_, from) == 1);
    receive.buffer.resize(Count(receive.status));
    if (receive.status.MPI_TAG == kLedgerTag) return Settle(from, receive.buffer);
    std::uint32_t number = 0;
    std::memcpy(&number, receive.buffer.data(), sizeof number);
    EXPECT(receive.buffer == MessageOf(from, Rank(), number));
    EXPECT(receive.status.MPI_TAG == TagOf(number));
    std::uint32_t& next_with_tag = next_[{from, TagOf(number)}];
    EXPECT(number >= next_with_tag);
    next_with_tag = number + 1;
    got_[from].insert(number);
  }

  void Settle(int from, const Bytes& fates) {
    for (std::uint32_t number = 0; number < fates.size(); ++number) {
      const bool has_arrived = got_[from].erase(number) == 1;
      EXPECT(has_arrived || fates[number] != kSent);
      EXPECT(!has_arrived || fates[number] != kNotSent);
    }
    EXPECT(got_[from].empty());
    std::erase(open_, from);
  }

  MPI_Comm comm_;
  Dice dice_;
  std::vector<int> open_;
  std::vector<std::set<std::uint32_t>> got_;
  std::map<std::pair<int, int>, std::uint32_t> next_;
};

// Rank 0 pauses one rank after another, and sends it more packets than its inbox holds.
void BlockPaths(MPI_Comm comm, const std::vector<int>& pids, Dice dice,
                std::atomic<bool>& is_over) {
  MPI_Status status{};
  while (Rank() != 0 && status.MPI_TAG == 0) {
    Must(MPI_Recv(nullptr, 0, MPI_BYTE, 0, MPI_ANY_TAG, comm, &status));
  }
  while (Rank() == 0 && !is_over) {
    const int victim = 1 + dice.Below(Size() - 1);
    std::vector<MPI_Request> burst(2000);
    kill(pids[victim], SIGSTOP);
    for (MPI_Request& each : burst) Must(MPI_Isend(nullptr, 0, MPI_BYTE, victim, 0, comm, &each));
    Sleep(0.001 * dice.Below(40));
    kill(pids[victim], SIGCONT);
    Must(MPI_Waitall(static_cast<int>(burst.size()), burst.data(), MPI_STATUSES_IGNORE));
    Must(MPI_Ssend(nullptr, 0, MPI_BYTE, victim, 0, comm));
    Sleep(0.001 * dice.Below(100));
  }
  for (int peer = 1; Rank() == 0 && peer < Size(); ++peer) {
    Must(MPI_Send(nullptr, 0, MPI_BYTE, peer, 1, comm));
  }
}

// All ranks draw the same plan. Nobody waits for any of its messages, some of which are never sent
// or never asked for. The others must be there after MPI_Finalize.
int FinalizeWithFreedRequests(Dice plan, Dice own) {
  constexpr int kMessages = 150;
  const int rank = Rank();
  std::vector<int> tags(kMessages);
  std::iota(tags.begin(), tags.end(), 0);
  if (own.OneIn(2)) std::ranges::reverse(tags);
  std::vector<std::array<int, 3>> ways;
  while (ways.size() < kMessages)
    ways.push_back({plan.Below(Size()), plan.Below(2), plan.Below(6)});
  std::deque<Bytes> buffers;
  std::vector<std::pair<const Bytes*, Bytes>> expected;
  MPI_Request request = MPI_REQUEST_NULL;
  Sleep(0.001 * own.Below(30));
  for (const int tag : tags) {
    const auto [from, to, lack] = ways[tag];
    const Bytes message = MessageOf(from, to, tag);
    const int size = static_cast<int>(message.size());
    if (rank == from && lack != 0) {
      (own.OneIn(4) ? MPI_Issend : MPI_Isend)(buffers.emplace_back(message).data(), size, MPI_BYTE,
                                              to, tag, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
    }
    if (rank == to && lack != 1) {
      MPI_Irecv(buffers.emplace_back(size).data(), size, MPI_BYTE,
                own.OneIn(2) ? from : MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
      expected.emplace_back(&buffers.back(), lack == 0 ? Bytes(size) : message);
    }
  }
  MPI_Finalize();
  const auto wrong =
      std::ranges::count_if(expected, [](const auto& each) { return *each.first != each.second; });
  if (wrong > 0) std::fprintf(stderr, "rank %d lacks %td messages at the end\n", rank, wrong);
  return wrong > 0 ? 1 : 0;
}

}  // namespace

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  const auto seed_for = [&](int thread) { return Scramble(std::atoi(argv[1]), Rank(), thread); };
  const int rounds = std::atoi(argv[2]);
  pool_bytes = std::atoi(argv[3]);
  std::vector<int> pids(Size());
  const int pid = getpid();
  MPI_Allgather(&pid, 1, MPI_INT, pids.data(), 1, MPI_INT, MPI_COMM_WORLD);
  std::array<MPI_Comm, kLanes + 1> comms{};
  for (MPI_Comm& comm : comms) {
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  }
  Bytes room(3 * kLongest);
  MPI_Buffer_attach(room.data(), static_cast<int>(room.size()));
  std::list<Sender> senders;
  {
    const FullPool full(0);
    std::atomic<bool> is_over = false;
    const std::jthread blocker(
        [&] { BlockPaths(comms.back(), pids, Dice(seed_for(-1)), is_over); });
    std::vector<std::jthread> threads;
    for (int lane = 0; lane < kLanes; ++lane) {
      Sender& sender = senders.emplace_back(comms[lane], seed_for(2 * lane));
      threads.emplace_back([&] { sender.Run(rounds); });
      threads.emplace_back([&, lane] { Receiver(comms[lane], seed_for(2 * lane + 1)).Run(); });
    }
    threads.clear();
    is_over = true;
  }
  void* address = nullptr;
  int size = 0;
  MPI_Buffer_detach(&address, &size);
  for (MPI_Comm& comm : comms) {
    int surplus = 0;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &surplus, MPI_STATUS_IGNORE);
    EXPECT(!surplus);
    MPI_Comm_free(&comm);
  }
  return FinalizeWithFreedRequests(Dice(std::atoi(argv[1])), Dice(seed_for(-2)));
}
