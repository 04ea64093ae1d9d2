// requests CASE POOL_BYTES
// Requests that are cancelled, freed or refused at awkward moments. No message may be lost,
// repeated or altered by that.
#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <functional>
#include <new>

#include "full_pool.h"

using namespace sluice_test;

namespace {

constexpr MPI_Comm kWorld = MPI_COMM_WORLD;
constexpr int kOtherTag = 7, kLongBytes = 100'000;

thread_local int allocations_left = -1;          // -1: any number
thread_local std::int64_t blocks_allocated = 0;  // and not yet freed
std::atomic<bool> no_thread_has_memory = false;

bool MayAllocate() {
  if (allocations_left == 0 || no_thread_has_memory) return false;
  if (allocations_left > 0) --allocations_left;
  ++blocks_allocated;
  return true;
}

}  // namespace

// The library's allocations come here too: by the C library's inner names, or under a sanitizer by
// operator new.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* GlibcRealloc(void* block, std::size_t bytes) __asm__("__libc_realloc");

extern "C" [[gnu::visibility("default")]] void* malloc(std::size_t size) noexcept {
  if (MayAllocate()) return GlibcRealloc(nullptr, size);
  errno = ENOMEM;
  return nullptr;
}
extern "C" [[gnu::visibility("default")]] void free(void* ptr) noexcept {
  blocks_allocated -= ptr ? 1 : 0;
  if (ptr) GlibcRealloc(ptr, 0);
}
[[gnu::visibility("default")]] void* InnerMalloc(std::size_t size) __asm__("__libc_malloc");
[[gnu::visibility("default")]] void InnerFree(void* block) __asm__("__libc_free");
void* InnerMalloc(std::size_t size) { return malloc(size); }
void InnerFree(void* block) { free(block); }
#else
void* operator new(std::size_t bytes) {
  if (!MayAllocate()) throw std::bad_alloc();
  return std::malloc(std::max<std::size_t>(bytes, 1));
}
void* operator new[](std::size_t bytes) { return operator new(bytes); }
// AddressSanitizer's own would not go through the above, and its blocks must not be given to
// free().
void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept try {
  return operator new(bytes);
} catch (const std::bad_alloc&) {
  return nullptr;
}
void* operator new[](std::size_t bytes, const std::nothrow_t& tag) noexcept {
  return operator new(bytes, tag);
}
[[gnu::noinline]] void operator delete(void* block) noexcept {
  blocks_allocated -= block ? 1 : 0;
  std::free(block);
}
void operator delete(void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }
void operator delete[](void* block) noexcept { operator delete(block); }
void operator delete[](void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }
#endif

namespace {

bool WasCancelled(const MPI_Status& status) {
  int cancelled = 0;
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled != 0;
}

int ClassOf(int code) {
  int error_class = MPI_SUCCESS;
  MPI_Error_class(code, &error_class);
  return error_class;
}

void Signal(int to, int tag) { MPI_Send(nullptr, 0, MPI_BYTE, to, tag, kWorld); }
void AwaitSignal(int from, int tag) {
  MPI_Recv(nullptr, 0, MPI_BYTE, from, tag, kWorld, MPI_STATUS_IGNORE);
}

// Quicker than any packet or wake-up.
void SpinUntil(const std::string& flag) {
  while (!IsRaised(flag)) {
  }
}

class Attached {
 public:
  // It begins at an odd address, as a program's may.
  explicit Attached(int bytes) : memory_(bytes + 1) { MPI_Buffer_attach(&memory_[1], bytes); }
  ~Attached() {
    void* address = nullptr;
    int bytes = 0;
    MPI_Buffer_detach(&address, &bytes);
    std::ranges::fill(memory_, 0xff);
  }

 private:
  Bytes memory_;
};

int SendBuffered(Stream& stream, int to, int size) {
  return MPI_Bsend(stream.Next(to, size).data(), size, MPI_BYTE, to, stream.tag(), kWorld);
}

// Ranks 0 and 1 share a machine, and rank 2 has a lane to rank 0. A wildcard receive could take
// the offer of either. It takes that of rank 1, whose inbox is full, so no packet leaves. Only that
// frees the other offer, in the middle of an MPI_Improbe.
void ClaimBesideABlockedTake() {
  constexpr int kFillers = 64, kBurst = 2000;
  std::array<int, 4> pids{};
  const int pid = getpid();
  MPI_Allgather(&pid, 1, MPI_INT, pids.data(), 1, MPI_INT, kWorld);
  for (int i = 0; Rank() % 2 == 0 && i < 100; ++i) {
    Signal(2 - Rank(), kMarkerTag);
    AwaitSignal(2 - Rank(), kMarkerTag);
  }
  const auto size_from = [](int rank) { return rank == 1 ? kLongBytes : 8; };
  Stream filler(kFillerTag);
  Stream wanted(kWantedTag);
  Stream burst(kOtherTag);
  if (Rank() != 0) {
    AwaitSignal(0, kMarkerTag);
    for (int i = 0; i < kFillers; ++i) filler.StartSend(0);
    if (Rank() != 3) wanted.StartSend(0, size_from(Rank()));
    for (int i = 0; Rank() == 1 && i < kBurst; ++i) burst.Receive(0, 0);
    filler.FinishSends();
    wanted.FinishSends();
    return;
  }
  for (const int sender : {3, 1, 2}) {
    Signal(sender, kMarkerTag);
    Sleep(0.2);
  }
  for (const int sender : {1, 2}) MPI_Probe(sender, kWantedTag, kWorld, MPI_STATUS_IGNORE);
  Sleep(0.1);
  for (const int paused : {1, 3}) kill(pids[paused], SIGSTOP);
  std::jthread resumer([&] {
    Sleep(0.5);
    for (const int paused : {1, 3}) kill(pids[paused], SIGCONT);
  });
  Sleep(0.05);
  for (int i = 0; i < kBurst; ++i) burst.StartSend(1, 0);
  filler.Receive(3);

  Bytes first(kLongBytes);
  MPI_Request wildcard = MPI_REQUEST_NULL;
  MPI_Irecv(first.data(), kLongBytes, MPI_BYTE, MPI_ANY_SOURCE, kWantedTag, kWorld, &wildcard);
  Sleep(0.03);
  int found = 0;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Improbe(2, kWantedTag, kWorld, &found, &message, MPI_STATUS_IGNORE);
  MPI_Status status;
  MPI_Wait(&wildcard, &status);
  first.resize(size_from(status.MPI_SOURCE));
  wanted.Check(first, status);
  const int other = 3 - status.MPI_SOURCE;
  if (!found) MPI_Mprobe(other, kWantedTag, kWorld, &message, MPI_STATUS_IGNORE);
  Bytes second(size_from(other));
  MPI_Mrecv(second.data(), size_from(other), MPI_BYTE, &message, &status);
  wanted.Check(second, status);
  for (int i = 1; i < 3 * kFillers; ++i) filler.Receive(MPI_ANY_SOURCE);
  burst.FinishSends();
}

// Rank 1 must get the message exactly if rank 0 was told that it was not cancelled.
void CheckOutcome(const std::function<bool(int* message)>& send_and_cancel) {
  int value = -1;
  if (Rank() == 0) {
    value = send_and_cancel(&value) ? 1 : 0;
    Sleep(0.02);  // for a cancel that is still under way
    MPI_Send(&value, 1, MPI_INT, 1, kWantedTag, kWorld);
    Signal(1, kMarkerTag);
  } else {
    AwaitSignal(0, kMarkerTag);
    MPI_Recv(&value, 1, MPI_INT, 0, kWantedTag, kWorld, MPI_STATUS_IGNORE);
    const bool has_arrived = value == -1;
    if (has_arrived) MPI_Recv(&value, 1, MPI_INT, 0, kWantedTag, kWorld, MPI_STATUS_IGNORE);
    EXPECT(value == (has_arrived ? 0 : 1));
  }
  MPI_Barrier(kWorld);
}

void CancelDuringWaitall() {
  const auto from_another_thread = [](int* message) {
    std::array<MPI_Request, 2> requests{};
    std::array<MPI_Status, 2> statuses{};
    MPI_Isend(message, 1, MPI_INT, 1, kWantedTag, kWorld, requests.data());
    MPI_Irecv(nullptr, 0, MPI_INT, 1, kOtherTag, kWorld, &requests[1]);
    const std::jthread canceller([requests]() mutable {
      Sleep(0.02);
      for (MPI_Request& request : requests) MPI_Cancel(&request);
    });
    MPI_Waitall(2, requests.data(), statuses.data());
    return WasCancelled(statuses[0]);
  };
  // The wait gives up the lock for this callback, when it has already found the send done.
  const auto from_a_callback = [](int* message) {
    std::array<MPI_Request, 2> requests{};
    std::array<MPI_Status, 2> statuses{};
    MPI_Isend(message, 1, MPI_INT, 1, kWantedTag, kWorld, &requests[1]);
    MPI_Grequest_start(
        [](void* send, MPI_Status*) { return MPI_Cancel(static_cast<MPI_Request*>(send)); },
        [](void*) { return MPI_SUCCESS; }, [](void*, int) { return MPI_SUCCESS; }, &requests[1],
        requests.data());
    MPI_Grequest_complete(requests[0]);
    MPI_Waitall(2, requests.data(), statuses.data());
    return WasCancelled(statuses[1]);
  };
  for (int round = 0; round < 10; ++round) {
    CheckOutcome(from_a_callback);
    CheckOutcome(from_another_thread);
  }
}

// Rank 1 cancels just after a matched probe has taken its message, and most often before it has
// heard so. It then overwrites all that it may, and only then does rank 0 receive.
void CancelTooLate(const std::string& name, decltype(MPI_Isend) start, int size, bool frees) {
  Stream wanted(kWantedTag);
  for (int round = 0; round < 6; ++round) {
    const std::string flag = name + std::to_string(size) + "-" + std::to_string(round);
    if (Rank() == 1) {
      Bytes bytes = wanted.Next(0, size);
      MPI_Request request = MPI_REQUEST_NULL;
      MPI_Status status{};
      start(bytes.data(), size, MPI_BYTE, 0, kWantedTag, kWorld, &request);
      SpinUntil(flag + "-taken");
      MPI_Cancel(&request);
      frees ? MPI_Request_free(&request) : MPI_Wait(&request, &status);
      EXPECT(!WasCancelled(status));
      std::ranges::fill(bytes, 0);
      Raise(flag + "-overwritten");
    } else {
      MPI_Message message = MPI_MESSAGE_NULL;
      MPI_Status status;
      MPI_Mprobe(1, kWantedTag, kWorld, &message, &status);
      Raise(flag + "-taken");
      ComputeUntil(flag + "-overwritten");
      Bytes bytes(size);
      MPI_Mrecv(bytes.data(), size, MPI_BYTE, &message, &status);
      wanted.Check(bytes, status);
    }
    MPI_Barrier(kWorld);
  }
}

void CancelTooLateAndFree() {
  const Attached attached(2 * kLongBytes);
  const FullPool full(0);
  for (const int size : {1000, 60'000, kLongBytes}) CancelTooLate("free", MPI_Ibsend, size, true);
}

void CancelTooLateAndWait() {
  const Attached attached(2 * kLongBytes);
  const FullPool full(0);
  for (const int size : {1000, 60'000, kLongBytes}) CancelTooLate("wait", MPI_Ibsend, size, false);
  for (const int size : {1000, 60'000}) CancelTooLate("standard", MPI_Isend, size, false);
}

void CancelLongSendsTooLate(const std::string& name) {
  for (const int size : {kLongBytes, 3'000'001}) CancelTooLate(name, MPI_Isend, size, false);
  for (const int size : {0, 20'000, kLongBytes})
    CancelTooLate(name + "-s", MPI_Issend, size, false);
}

void CancelLongSendTooLate() {
  CancelLongSendsTooLate("pool");
  const FullPool full(0);
  CancelLongSendsTooLate("held");
}

void CancelSendBeyondTheLimitTooLate() { CancelTooLate("huge", MPI_Isend, 3'000'001, false); }

// The send limit has room for one of the two messages.
void CancelTooLateBesideABufferedSend() {
  constexpr int kBytes = 700'000;
  const Attached attached(2 * kBytes);
  Stream wanted(kWantedTag);
  if (Rank() == 1) {
    for (const auto start : {MPI_Ibsend, MPI_Isend}) {
      const Bytes bytes = wanted.Next(0, kBytes);
      MPI_Request request = MPI_REQUEST_NULL;
      start(bytes.data(), kBytes, MPI_BYTE, 0, kWantedTag, kWorld, &request);
      AwaitSignal(0, kMarkerTag);
      MPI_Cancel(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    return Signal(0, kMarkerTag);
  }
  std::array<MPI_Message, 2> messages{};
  for (MPI_Message& message : messages) {
    MPI_Mprobe(1, kWantedTag, kWorld, &message, MPI_STATUS_IGNORE);
    Signal(1, kMarkerTag);
  }
  AwaitSignal(1, kMarkerTag);
  for (MPI_Message& message : messages) {
    Bytes bytes(kBytes);
    MPI_Status status;
    MPI_Mrecv(bytes.data(), kBytes, MPI_BYTE, &message, &status);
    wanted.Check(bytes, status);
  }
}

// On one machine, a message is in its receiver's inbox when its send has returned.
void PollByCancelling() {
  for (int round = 0; round < 20; ++round) {
    const std::string flag = "sent-" + std::to_string(round);
    if (Rank() == 1) {
      ComputeUntil(flag + "-may-be");
      Signal(0, kWantedTag);
      Raise(flag);
      continue;
    }
    Raise(flag + "-may-be");
    ComputeUntil(flag);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    MPI_Irecv(nullptr, 0, MPI_BYTE, 1, kWantedTag, kWorld, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    EXPECT(!WasCancelled(status));
  }
}

// The sender's answers come while no receive is posted, and each pattern's displaces the other's.
void PollByCancellingPastAFullPool() {
  constexpr int kMessages = 10, kMostPolls = 1000;
  const FullPool full(0);
  const std::array tags = {kWantedTag, kOtherTag};
  for (const int source : {1, MPI_ANY_SOURCE}) {
    std::array streams = {Stream(tags[0]), Stream(tags[1])};
    for (int i = 0; Rank() == 1 && i < kMessages; ++i) streams[i % 2].StartSend(0, 8);
    for (int polls = 0, received = 0; Rank() == 0 && received < kMessages; ++polls) {
      EXPECT(polls < kMostPolls);
      Bytes bytes(8);
      MPI_Request request = MPI_REQUEST_NULL;
      MPI_Status status;
      MPI_Irecv(bytes.data(), 8, MPI_BYTE, source, tags[polls % 2], kWorld, &request);
      MPI_Cancel(&request);
      MPI_Wait(&request, &status);
      Sleep(0.01);
      if (WasCancelled(status)) continue;
      streams[polls % 2].Check(bytes, status);
      ++received;
    }
    for (Stream& stream : streams) stream.FinishSends();
    MPI_Barrier(kWorld);
  }
}

void ReceiveAndFree(Bytes& bytes, int from, int tag, MPI_Comm comm = kWorld) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE, from, tag, comm, &request);
  MPI_Request_free(&request);
}

void SendAndFree(const Bytes& bytes, int to, int tag, MPI_Comm comm = kWorld) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE, to, tag, comm, &request);
  MPI_Request_free(&request);
}

// Nobody waits for anything. Messages that no receive wants fill the pool, and some receives have
// no message. One side is in MPI_Finalize before the other has begun.
int FinalizeWithFreedRequests(bool receiver_is_late) {
  constexpr int kEach = 40;
  constexpr std::array kSizes = {8, 60'000, 60'000, 1'000'000};
  const int rank = Rank();
  const int senders = Size() - 1;
  const auto message = [&](int from, int number) {
    return Payload(from, 0, number, kSizes[number % kSizes.size()]);
  };
  const auto tag_of = [](int from) { return kOtherTag + from; };
  if ((rank == 0) == receiver_is_late) Sleep(0.2);
  std::deque<Bytes> buffers;
  for (int i = 0; rank != 0 && i < pool_bytes / kResultBytes + 1 && i < 100; ++i) {
    SendAndFree(buffers.emplace_back(kResultBytes), 0, kFillerTag);
  }
  for (int i = 0; rank != 0 && i < kEach; ++i) {
    SendAndFree(buffers.emplace_back(message(rank, i)), 0, tag_of(rank));
  }
  Bytes unused(8);
  for (int from = 1; rank == 0 && from <= senders; ++from) {
    const int source = from % 2 == 0 ? MPI_ANY_SOURCE : from;
    ReceiveAndFree(unused, source, kMarkerTag);
    for (int i = 0; i < kEach; ++i) {
      ReceiveAndFree(buffers.emplace_back(kSizes[i % kSizes.size()]), source, tag_of(from));
    }
  }
  MPI_Finalize();
  int missing = 0;
  for (int i = 0; rank == 0 && i < senders * kEach; ++i) {
    missing += buffers[i] != message(1 + i / kEach, i % kEach) ? 1 : 0;
  }
  if (missing > 0) std::fprintf(stderr, "%d messages are missing after MPI_Finalize\n", missing);
  return missing > 0 ? 1 : 0;
}

void Disconnect() {
  MPI_Comm side = MPI_COMM_NULL;
  MPI_Comm both = MPI_COMM_NULL;
  MPI_Comm_split(kWorld, Rank(), 0, &side);
  MPI_Intercomm_create(side, 0, kWorld, 1 - Rank(), 0, &both);
  Bytes out = Payload(Rank(), 0, 0, 3'000'000);
  Bytes in(out.size());
  if (Rank() == 1) Sleep(0.1);
  SendAndFree(out, 0, kWantedTag, both);
  ReceiveAndFree(in, 0, kWantedTag, both);
  MPI_Comm_disconnect(&both);
  std::ranges::fill(out, 0);
  EXPECT(in == Payload(1 - Rank(), 0, 0, in.size()));
  MPI_Comm_disconnect(&side);
  EXPECT(both == MPI_COMM_NULL && side == MPI_COMM_NULL);
  MPI_Comm world = kWorld;
  MPI_Comm_set_errhandler(kWorld, MPI_ERRORS_RETURN);
  EXPECT(ClassOf(MPI_Comm_disconnect(&world)) == MPI_ERR_COMM);
}

int refusals = 0;

// Has memory run out at each of a call's allocations in turn, and tries again as a program would.
void UntilThereIsMemory(const std::function<int()>& call) {
  for (int allowed = 0;; ++allowed, ++refusals) {
    allocations_left = allowed;
    const int code = call();
    allocations_left = -1;
    if (code == MPI_SUCCESS) return;
    EXPECT(ClassOf(code) == MPI_ERR_NO_MEM);
  }
}

// Rank 1 stays away meanwhile, since there is no call to refuse if a packet finds no memory.
void CallsWithoutMemory() {
  constexpr int kRounds = 30;
  MPI_Comm_set_errhandler(kWorld, MPI_ERRORS_RETURN);
  Stream wanted(kWantedTag);
  Stream back(kOtherTag);
  if (Rank() == 1) {
    for (int i = 0; i < kRounds; ++i) back.Send(0, 8);
    Signal(0, kMarkerTag);
    ComputeUntil("started");
    for (int i = 0; i < kRounds; ++i) {
      for (const int size : {8, kLongBytes, 8}) wanted.Receive(0, size);
    }
    back.StartSend(0, kLongBytes);
    wanted.Receive(0, kLongBytes);
    return back.FinishSends();
  }
  AwaitSignal(1, kMarkerTag);
  const Attached attached(kRounds * 2 * kLongBytes);
  std::deque<Bytes> buffers;
  std::vector<MPI_Request> requests(kRounds);
  for (MPI_Request& request : requests) {
    const Bytes& bytes = buffers.emplace_back(wanted.Next(1, 8));
    UntilThereIsMemory(
        [&] { return MPI_Issend(bytes.data(), 8, MPI_BYTE, 1, kWantedTag, kWorld, &request); });
    for (const int size : {kLongBytes, 8}) {
      const Bytes copied = wanted.Next(1, size);
      UntilThereIsMemory(
          [&] { return MPI_Bsend(copied.data(), size, MPI_BYTE, 1, kWantedTag, kWorld); });
    }
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Status status;
    UntilThereIsMemory([&] { return MPI_Mprobe(1, kOtherTag, kWorld, &message, &status); });
    Bytes in(8);
    MPI_Mrecv(in.data(), 8, MPI_BYTE, &message, &status);
    back.Check(in, status);
  }
  EXPECT(refusals >= kRounds);
  Raise("started");
  MPI_Waitall(kRounds, requests.data(), MPI_STATUSES_IGNORE);
  Bytes swapped = wanted.Next(1, kLongBytes);
  MPI_Status status;
  const auto swap = [&] {
    return MPI_Sendrecv_replace(swapped.data(), kLongBytes, MPI_BYTE, 1, kWantedTag, 1, kOtherTag,
                                kWorld, &status);
  };
  allocations_left = 0;
  const int code = swap();
  allocations_left = -1;
  EXPECT(ClassOf(code) == MPI_ERR_NO_MEM);
  EXPECT(swap() == MPI_SUCCESS);
  back.Check(swapped, status);
}

// The library's own threads look at the pending send several times meanwhile.
void WaitWithoutMemory() {
  Stream wanted(kWantedTag);
  if (Rank() == 1) {
    ComputeUntil("started");
    Sleep(1);
    wanted.Receive(0, 8);
    return;
  }
  const Bytes bytes = wanted.Next(1, 8);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Issend(bytes.data(), 8, MPI_BYTE, 1, kWantedTag, kWorld, &request);
  Raise("started");
  no_thread_has_memory = true;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  no_thread_has_memory = false;
}

// A wrapper has put the agent's process id in the environment.
void SignalAgentWithoutMemory(int signal, double seconds) {
  const pid_t agent = std::atoi(std::getenv("AGENT"));
  no_thread_has_memory = true;
  kill(agent, signal);
  Sleep(seconds);
  if (signal == SIGSTOP) kill(agent, SIGCONT);
  no_thread_has_memory = false;
}

// A lane opens while rank 1 is waiting, and it has no memory for that. By then the wait
// has a request on its stack, so the job may end, but the call must not return an error.
void NewLaneWithoutMemory() {
  MPI_Comm_set_errhandler(kWorld, MPI_ERRORS_RETURN);
  const int other = 1 - Rank();
  for (int round = 0; round < 100; ++round) {
    if (Rank() == 0) Signal(other, kWantedTag);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(nullptr, 0, MPI_BYTE, other, kWantedTag, kWorld, &request);
    if (Rank() == 1) allocations_left = 0;
    const int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    allocations_left = -1;
    EXPECT(code == MPI_SUCCESS);
    if (Rank() == 1) Signal(other, kWantedTag);
  }
}

// A positive step sends so many units of a buffer of 100, and a negative one has that message
// received. Long messages stay in the buffer until then.
void PlayBufferedSends(const std::vector<int>& steps) {
  constexpr int kUnit = 20'000;
  const Attached attached(100 * kUnit);
  for (const int step : steps) {
    Stream stream(kOtherTag + std::abs(step));
    const int size = std::abs(step) * kUnit - MPI_BSEND_OVERHEAD;
    if (step > 0 && Rank() == 0) SendBuffered(stream, 1, size);
    if (step < 0 && Rank() == 1) stream.Receive(0, size);
    MPI_Barrier(kWorld);
  }
}

void BufferedSendsThatFit() {
  PlayBufferedSends({60, 25, -60, 20, 10, -25, 69, -20, -10, -69});  // in the standard's circle
  PlayBufferedSends({30, 40, -30, 50, 10, -50, -40, -10});           // in no one gap
  PlayBufferedSends({10, 45, 44, -45, 43, -44, 46, -43, -46, -10});  // past one that stays
  MPI_Comm_set_errhandler(kWorld, MPI_ERRORS_RETURN);
  const Attached attached(kLongBytes + MPI_BSEND_OVERHEAD);
  Stream stream(kWantedTag);
  if (Rank() == 0) {
    EXPECT(SendBuffered(stream, 1, kLongBytes) == MPI_SUCCESS);
    EXPECT(ClassOf(MPI_Bsend(nullptr, 0, MPI_BYTE, 1, kWantedTag, kWorld)) == MPI_ERR_BUFFER);
    Raise("refused");
  } else {
    ComputeUntil("refused");
    stream.Receive(0, kLongBytes);
  }
}

// The flag overtakes the receiver's word that it has taken the message.
void BufferedSendAfterItsReceipt() {
  constexpr int kBytes = 60'000;
  const Attached attached(kBytes + MPI_BSEND_OVERHEAD);
  const FullPool full(0);
  Stream wanted(kWantedTag);
  for (int round = 0; round < 50; ++round) {
    const std::string flag = "received-" + std::to_string(round);
    if (Rank() == 1) {
      SendBuffered(wanted, 0, kBytes);
      SpinUntil(flag);
    } else {
      wanted.Receive(1, kBytes);
      Raise(flag);
    }
  }
}

void ManyBufferedSends() {
  constexpr int kMessages = 20'000;
  const Attached attached(kMessages * (9 + MPI_BSEND_OVERHEAD));
  const FullPool full(0);
  Stream wanted(kWantedTag);
  const std::int64_t blocks_before = blocks_allocated;
  for (int i = 0; Rank() == 1 && i < kMessages; ++i) SendBuffered(wanted, 0, 9);
  EXPECT(blocks_allocated - blocks_before < kMessages / 10);
  MPI_Barrier(kWorld);
  for (int i = 0; Rank() == 0 && i < kMessages; ++i) wanted.Receive(1, 9);
}

}  // namespace

int main(int argc, char** argv) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  const std::string name = argv[1];
  pool_bytes = std::atoi(argv[2]);
  if (name.starts_with("finalize")) return FinalizeWithFreedRequests(name == "finalize-late");
  const std::map<std::string, void (*)()> cases = {
      {"claim-beside-a-blocked-take", ClaimBesideABlockedTake},
      {"cancel-during-waitall", CancelDuringWaitall},
      {"cancel-too-late-and-free", CancelTooLateAndFree},
      {"cancel-too-late-and-wait", CancelTooLateAndWait},
      {"cancel-long-send-too-late", CancelLongSendTooLate},
      {"cancel-send-beyond-the-limit-too-late", CancelSendBeyondTheLimitTooLate},
      {"cancel-too-late-beside-a-buffered-send", CancelTooLateBesideABufferedSend},
      {"poll-by-cancelling", PollByCancelling},
      {"poll-by-cancelling-past-a-full-pool", PollByCancellingPastAFullPool},
      {"disconnect", Disconnect},
      {"calls-without-memory", CallsWithoutMemory},
      {"wait-without-memory", WaitWithoutMemory},
      {"pause-agent-without-memory", [] { SignalAgentWithoutMemory(SIGSTOP, 1.5); }},
      {"kill-agent-without-memory", [] { SignalAgentWithoutMemory(SIGKILL, 30); }},
      {"new-lane-without-memory", NewLaneWithoutMemory},
      {"buffered-sends-that-fit", BufferedSendsThatFit},
      {"buffered-send-after-its-receipt", BufferedSendAfterItsReceipt},
      {"many-buffered-sends", ManyBufferedSends}};
  cases.at(name)();
  return Finish();
}
