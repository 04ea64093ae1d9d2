// wakeups CASE ROUNDS
// Traffic in which every round needs some thread to be woken, and ends only if it is. The pauses
// are random, so that the wake-up finds its thread spinning, about to sleep, or asleep. The file
// `no-ticks` exists during the rounds; see ../without_ticks.cpp.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <limits>
#include <numeric>
#include <random>

#include "program.h"
#include "shm/segment.h"

using namespace sluice_test;

namespace {

constexpr int kLongestEager = 64 * 1024;
constexpr int kRendezvous = 600'000;

// Counters in a mapped file. With them a rank waits for another without calling MPI.
struct Signals {
  std::array<std::atomic<int>, 256> rounds_done;  // by rank
  std::atomic<int> receives_posted;
  std::atomic<int> stalls;
  std::atomic<int> overtakings;
};
Signals* signals = nullptr;
int segment_fd = -1;

const sluice::shm::Segment& SharedMemory() {
  static const sluice::shm::Segment segment(segment_fd);
  return segment;
}

void MapSignals() {
  const int fd = open("signals", O_RDWR | O_CREAT, 0600);
  EXPECT(ftruncate(fd, sizeof(Signals)) == 0);
  signals = static_cast<Signals*>(
      mmap(nullptr, sizeof(Signals), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
  close(fd);
}

void ComputeUntil(const std::atomic<int>& counter, int least) {
  while (counter.load() < least) usleep(50);
}

// A spin lasts 20 µs, 2 ms or 4 ms, so most pauses end near one of those.
void Pause() {
  thread_local std::minstd_rand random(Rank() + 1);
  const auto length = std::chrono::microseconds(random() % (random() % 4 == 0 ? 5000 : 50));
  if (length.count() > 50) return std::this_thread::sleep_for(length);
  for (const auto end = std::chrono::steady_clock::now() + length;
       std::chrono::steady_clock::now() < end;) {
  }
}

int Partner() { return (Rank() + Size() / 2) % Size(); }
bool Leads(int round) { return (Rank() < Size() / 2) == (round % 2 == 0); }
int SizeIn(int round) {
  return std::array{0, 8, kResultBytes, kLongestEager, kRendezvous}[round % 5];
}

struct PostedReceive {
  PostedReceive(Stream& its_stream, int from, int size) : stream(its_stream), bytes(size) {
    MPI_Irecv(bytes.data(), size, MPI_BYTE, from, stream.tag(), MPI_COMM_WORLD, &request);
  }
  void Finish() {
    MPI_Status status;
    MPI_Wait(&request, &status);
    stream.Check(bytes, status);
  }

  Stream& stream;
  Bytes bytes;
  MPI_Request request = MPI_REQUEST_NULL;
};

void SendSynchronously(Stream& stream, int to, int size) {
  MPI_Ssend(stream.Next(to, size).data(), size, MPI_BYTE, to, stream.tag(), MPI_COMM_WORLD);
}

void Exchange(Stream& stream, int round) {
  Pause();
  Leads(round) ? stream.Send(Partner(), SizeIn(round))
               : void(stream.Receive(Partner(), SizeIn(round)));
}

void PingPong(int round) {
  static Stream stream(1);
  Exchange(stream, round);
}

// Whichever thread reads the inbox may complete another's receive, and must then wake that one.
void Threads(int round) {
  static std::array streams{Stream(1), Stream(2), Stream(3)};
  std::vector<std::jthread> threads;
  threads.reserve(streams.size());
  for (Stream& stream : streams) {
    threads.emplace_back([&stream, round] {
      for (int step = 0; step < 10; ++step) Exchange(stream, round + step);
    });
  }
}

// The ways in which a thread can wait for the other rank of its `pair`.
enum class Way { kReceive, kWaitany, kProbe, kMatchedProbe, kSynchronousSend, kSum, kIbarrier };
constexpr int kWays = 7;

void Meet(Way way, MPI_Comm pair, bool leads, int value) {
  const int other = Rank() < Size() / 2 ? 1 : 0;
  int got = -1;
  std::array<MPI_Request, 2> requests{MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Message message = MPI_MESSAGE_NULL;
  if (way == Way::kSum) {
    MPI_Allreduce(&value, &got, 1, MPI_INT, MPI_MAX, pair);
  } else if (way == Way::kIbarrier) {
    MPI_Ibarrier(pair, requests.data());
    return void(MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE));
  } else if (leads != (way == Way::kSynchronousSend)) {
    return void(MPI_Ssend(&value, 1, MPI_INT, other, 0, pair));
  } else if (way == Way::kWaitany) {
    int index = 0;
    MPI_Irecv(&got, 1, MPI_INT, other, 0, pair, &requests[1]);
    MPI_Waitany(2, requests.data(), &index, MPI_STATUS_IGNORE);
  } else if (way == Way::kMatchedProbe) {
    MPI_Mprobe(other, 0, pair, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(&got, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
  } else {
    if (way == Way::kProbe) MPI_Probe(other, 0, pair, MPI_STATUS_IGNORE);
    MPI_Recv(&got, 1, MPI_INT, other, 0, pair, MPI_STATUS_IGNORE);
  }
  EXPECT(got == value);
}

// Many threads wait at once, in every way. The partner serves them in a random order, and goes on
// only when each has answered, so nothing else can wake one that was forgotten.
void Crowd(int round) {
  constexpr int kThreads = 3 * kWays;
  static std::array<MPI_Comm, kThreads> pairs;
  if (round == 0) {
    for (MPI_Comm& pair : pairs) MPI_Comm_split(MPI_COMM_WORLD, Rank() % (Size() / 2), 0, &pair);
  }
  const bool leads = Leads(round);
  const auto meet = [&](int index) {
    Pause();
    Meet(static_cast<Way>(index % kWays), pairs[index], leads, round + index);
    Meet(Way::kReceive, pairs[index], !leads, round);
  };
  std::array<int, kThreads> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::minstd_rand(round + 1));
  std::vector<std::jthread> threads;
  for (const int index : order) leads ? meet(index) : void(threads.emplace_back(meet, index));
}

// Threads that wait for something else must sleep through a conversation. Its pauses outlast every
// spin, so a thread that was woken by each message would go to sleep as often.
void Bystanders(int /*round*/) {
  constexpr int kThreads = 100;
  constexpr int kMessages = 200;
  constexpr int kMostSleeps = 7 * (kMessages + kThreads);  // it takes 1 to 3 for each
  Stream stream(kThreads);
  if (Leads(0)) {
    stream.Receive(Partner(), 0);
    for (int message = 0; message < kMessages; ++message) {
      Sleep(0.01);
      stream.Send(Partner(), 8);
      stream.Receive(Partner(), 8);
    }
    for (int tag = 0; tag < kThreads; ++tag) Stream(tag).Send(Partner(), 8);
    return;
  }
  std::atomic<long> sleeps = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (int tag = 0; tag < kThreads; ++tag) {
    threads.emplace_back([&sleeps, tag] {
      Stream(tag).Receive(Partner(), 8);
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      sleeps += usage.ru_nvcsw;
    });
  }
  stream.Send(Partner(), 0);
  for (int message = 0; message < kMessages; ++message) {
    stream.Receive(Partner(), 8);
    stream.Send(Partner(), 8);
  }
  threads.clear();
  std::printf("the bystanders slept %ld times\n", sleeps.load());
  EXPECT(sleeps < kMostSleeps);
}

// The count of awaited packets only ever falls while a rank that spins does not set it, so in a
// long job it would wrap around. This gives it the value that it would then have.
void CountWraps(int round) {
  const sluice::shm::Segment& segment = SharedMemory();
  if (round == 0) {
    segment.board(Rank() - segment.first_rank()).packets_awaited = std::numeric_limits<int>::max();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  PingPong(round);
}

// In each of these two, only the progress thread of the side that computes can end the other's
// call.
void ReceiverComputes(int round) {
  static Stream stream(1);
  Pause();
  if (Leads(round)) {
    SendSynchronously(stream, Partner(), SizeIn(round));
  } else {
    PostedReceive receive(stream, Partner(), SizeIn(round));
    ComputeUntil(signals->rounds_done[Partner()], round + 1);
    receive.Finish();
  }
}

// A buffer with gaps cannot be read by the receiver, so its sender is needed on one machine too.
void SenderComputes(int round) {
  static Stream stream(1);
  Pause();
  if (!Leads(round)) return void(stream.Receive(Partner(), kRendezvous));
  constexpr int kHalf = kRendezvous / 2;
  Bytes bytes = stream.Next(Partner(), kRendezvous);
  bytes.insert(bytes.begin() + kHalf, 0);
  MPI_Datatype halves = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, kHalf, kHalf + 1, MPI_BYTE, &halves);
  MPI_Type_commit(&halves);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(bytes.data(), 1, halves, Partner(), stream.tag(), MPI_COMM_WORLD, &request);
  ComputeUntil(signals->rounds_done[Partner()], round + 1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Type_free(&halves);
}

// One rank waits for a nonblocking collective, while all the others compute.
void Collective(int round) {
  const int waiter = round % Size();
  int sum = round;
  MPI_Request request = MPI_REQUEST_NULL;
  Pause();
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  if (Rank() != waiter) ComputeUntil(signals->rounds_done[waiter], round + 1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT(sum == round * Size());
}

// All write into one inbox at once. Its owner needs every message, and is woken only for the last.
void ManyWriters(int round) {
  static Stream results(1), releases(2);
  Pause();
  if (Rank() != 0) {
    results.Send(0, SizeIn(round % 4));
    return void(releases.Receive(0, 0));
  }
  std::deque<Bytes> buffers;
  std::vector<MPI_Request> requests(Size() - 1);
  std::vector<MPI_Status> statuses(Size() - 1);
  for (int from = 1; from < Size(); ++from) {
    MPI_Irecv(buffers.emplace_back(SizeIn(round % 4)).data(), SizeIn(round % 4), MPI_BYTE, from,
              results.tag(), MPI_COMM_WORLD, &requests[from - 1]);
  }
  MPI_Waitall(Size() - 1, requests.data(), statuses.data());
  for (int to = 1; to < Size(); ++to) {
    results.Check(buffers[to - 1], statuses[to - 1]);
    releases.Send(to, 0);
  }
}

// The marker behind each burst is received first, so the pool overflows. With many senders the
// inbox fills too. In every other round the senders compute while their backlogs are sent again.
void Flood(int round) {
  constexpr int kBurst = 400;
  static Stream results(1), markers(2);
  const int collector = round % Size();
  Pause();
  if (Rank() == collector) {
    for (int i = 1; i < Size(); ++i) markers.Receive(MPI_ANY_SOURCE, 8);
    for (int i = 0; i < kBurst * (Size() - 1); ++i) results.Receive(MPI_ANY_SOURCE);
  } else {
    for (int i = 0; i < kBurst; ++i) results.StartSend(collector);
    markers.StartSend(collector, 8);
    if (round % 2 == 1) ComputeUntil(signals->rounds_done[collector], round + 1);
    results.FinishSends();
    markers.FinishSends();
  }
  signals->rounds_done[Rank()] = round + 1;
  MPI_Barrier(MPI_COMM_WORLD);
}

// The sender starts more messages than its outbox holds while its agent is paused, and computes.
void FullOutbox(int round) {
  constexpr int kBurst = 3 * sluice::shm::PacketRing::kCells;
  static Stream stream(1);
  if (!Leads(round)) {
    for (int i = 0; i < kBurst; ++i) stream.Receive(Partner(), 8);
    return;
  }
  kill(SharedMemory().facts().agent_pid, SIGSTOP);
  for (int i = 0; i < kBurst; ++i) stream.StartSend(Partner(), 8);
  kill(SharedMemory().facts().agent_pid, SIGCONT);
  ComputeUntil(signals->rounds_done[Partner()], round + 1);
  stream.FinishSends();
}

// Sends from memory whose first use faults, which happens between reserving a place in the inbox
// and committing it. The handler waits there until the packet has been overtaken.
void SendSlowly(Stream& stream) {
  static void* const pages =
      mmap(nullptr, kResultBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::memcpy(pages, stream.Next(0, kResultBytes).data(), kResultBytes);
  std::signal(SIGSEGV, [](int) {
    ComputeUntil(signals->overtakings, ++signals->stalls);
    usleep(10'000);  // for the wake-up that comes in vain, and for going back to sleep
    mprotect(pages, kResultBytes, PROT_READ | PROT_WRITE);
  });
  mprotect(pages, kResultBytes, PROT_NONE);
  MPI_Send(pages, kResultBytes, MPI_BYTE, 0, stream.tag(), MPI_COMM_WORLD);
}

// Rank 2's packet lies behind rank 1's unfinished one in rank 0's inbox, so rank 0 cannot read it
// when it is woken for it. Rank 1 has to repeat that wake-up. Rank 2's packet is an ordinary one
// that rank 0 waits for, or else a small or a large one that rank 2 waits for while rank 0
// computes.
void Overtaken(int round) {
  static Stream slow(1), fast(2);
  const bool receiver_computes = round % 3 > 0;
  const int size = round % 3 == 2 ? kRendezvous : 8;
  if (Rank() == 0) {
    PostedReceive first(slow, 1, kResultBytes), second(fast, 2, size);
    ++signals->receives_posted;
    ComputeUntil(receiver_computes ? signals->rounds_done[2] : signals->overtakings, round + 1);
    std::array requests{first.request, second.request};
    std::array<MPI_Status, 2> statuses{};
    MPI_Waitall(2, requests.data(), statuses.data());
    slow.Check(first.bytes, statuses[0]);
    return fast.Check(second.bytes, statuses[1]);
  }
  if (Rank() == 1) {
    ComputeUntil(signals->receives_posted, round + 1);
    SendSlowly(slow);
  } else if (Rank() == 2) {
    ComputeUntil(signals->stalls, round + 1);
    if (!receiver_computes) fast.Send(0, size);
    ++signals->overtakings;
    if (receiver_computes) SendSynchronously(fast, 0, size);
  } else {
    ComputeUntil(signals->rounds_done[0], round + 1);
  }
}

// Rank 0 wakes those who wait for room in its inbox 64 at a time. Rank 1 and the last rank both
// find it full, and by the time that it is read, the first of them to come needs no room any more.
void NeedlessWaiter(int round) {
  constexpr int kCells = sluice::shm::PacketRing::kCells;
  const int filler = round % 4 < 2 ? 1 : Size() - 1, waiter = Size() - filler;
  const pid_t owner = SharedMemory().board(0).pid;
  const auto send = [](int to) { MPI_Send(nullptr, 0, MPI_BYTE, to, 1, MPI_COMM_WORLD); };
  const auto receive = [](int from) {
    MPI_Recv(nullptr, 0, MPI_BYTE, from, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  };
  if (Rank() == 0) {
    receive(waiter);
    for (int i = 0; i < kCells; ++i) receive(filler);
  } else if (Rank() == filler) {
    ComputeUntil(signals->rounds_done[0], round);  // or else the waiter would never continue it
    Sleep(0.02);
    kill(owner, SIGSTOP);
    Sleep(0.02);
    for (int i = 0; i < kCells; ++i) send(0);
    MPI_Request extra = MPI_REQUEST_NULL;
    MPI_Isend(nullptr, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD, &extra);
    MPI_Cancel(&extra);
    send(waiter);
    MPI_Wait(&extra, MPI_STATUS_IGNORE);
  } else if (Rank() == waiter) {
    receive(filler);
    send(0);
    Sleep(0.005);
    kill(owner, SIGCONT);
    ComputeUntil(signals->rounds_done[0], round + 1);
  }
  MPI_Bcast(&round, 1, MPI_INT, 0, MPI_COMM_WORLD);  // nobody else writes to rank 0 meanwhile
}

}  // namespace

int main(int argc, char** argv) {
  segment_fd = dup(std::atoi(std::getenv(sluice::shm::kSegmentVariable)));
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  EXPECT(argc == 3 && Size() % 2 == 0);
  const std::map<std::string, void (*)(int)> cases = {{"ping-pong", PingPong},
                                                      {"threads", Threads},
                                                      {"crowd", Crowd},
                                                      {"bystanders", Bystanders},
                                                      {"count-wraps", CountWraps},
                                                      {"receiver-computes", ReceiverComputes},
                                                      {"sender-computes", SenderComputes},
                                                      {"collective", Collective},
                                                      {"many-writers", ManyWriters},
                                                      {"flood", Flood},
                                                      {"full-outbox", FullOutbox},
                                                      {"needless-waiter", NeedlessWaiter},
                                                      {"overtaken", Overtaken}};
  MapSignals();
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 0) Raise("no-ticks");
  MPI_Barrier(MPI_COMM_WORLD);
  for (int round = 0; round < std::atoi(argv[2]); ++round) {
    cases.at(argv[1])(round);
    signals->rounds_done[Rank()] = round + 1;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 0) unlink("no-ticks");
  return Finish();
}
