// scenes NAME: brings a job into a state to be looked at, and keeps it there until the flag "go".
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "e2e/programs/program.h"

extern "C" void __register_frame(void*);

using namespace sluice_test;

namespace {

constexpr int kFloodCount = 100;

// That rank 0 has left the barrier does not mean that the others have, and a test that froze a
// machine at that moment could keep them in it. So "ready" waits for a flag from every rank.
void GetReady() {
  const auto flag_of = [](int rank) { return "passed-" + std::to_string(rank); };
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() != 0) return Raise(flag_of(Rank()));
  for (int rank = 1; rank < Size(); ++rank) {
    ComputeUntil(flag_of(rank));
    unlink(flag_of(rank).c_str());
  }
  Raise("ready");
}

void AwaitToken(int from) {
  MPI_Recv(nullptr, 0, MPI_BYTE, from, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void SendTokens() {
  for (int to = 1; to < Size(); ++to) MPI_Send(nullptr, 0, MPI_BYTE, to, 9, MPI_COMM_WORLD);
}

// Rank 0 is late. From the flag "flood" on, ranks 1 and 2 send to it; the rest wait for it.
void LateCollector() {
  Stream stream(1);
  if (Rank() == 0) {
    ComputeUntil("go");
    for (int i = 0; i < 2 * kFloodCount; ++i) stream.Receive(1 + i % 2);
    return SendTokens();
  }
  if (Rank() <= 2) ComputeUntil("flood");
  for (int i = 0; Rank() <= 2 && i < kFloodCount; ++i) stream.Send(0);
  AwaitToken(0);
}

// Each rank sends everything to the next before it receives anything.
void SendFirst(int count, int size) {
  Stream stream(1);
  for (int i = 0; i < count; ++i) stream.Send((Rank() + 1) % Size(), size);
  for (int i = 0; i < count; ++i) stream.Receive((Rank() + Size() - 1) % Size(), size);
}

// Rank 1 waits for nonblocking sends that rank 0 receives only afterwards. One more message may lie
// behind them.
void WaitForSends(int count, int size, int last_size) {
  Stream stream(1);
  Stream last(2);
  if (Rank() == 1) {
    for (int i = 0; i < count; ++i) stream.StartSend(0, size);
    if (last_size > size) last.StartSend(0, last_size);
    if (last_size > 0 && last_size <= size) last.Send(0, last_size);
    stream.FinishSends();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 1) return last.FinishSends();
  for (int i = 0; i < count; ++i) stream.Receive(1, size);
  if (last_size > 0) last.Receive(1, last_size);
}

// After traffic of every kind, so that a packet that was miscounted would show.
void ReceiveFirst(bool needs_connections) {
  Stream stream(2);
  for (const int size : {8, 60'000, 3'000'000, 300'000}) {
    for (int i = 0; i < 8; ++i) stream.StartSend((Rank() + 1) % Size(), size);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < 8; ++i) stream.Receive((Rank() + Size() - 1) % Size(), size);
    stream.FinishSends();
    if (needs_connections && size > 1 << 20) AwaitTcpSockets(2);
  }
  if (Rank() < 2) AwaitToken(1 - Rank());
}

// Ranks 0 and 1 each hold their own lock, and want the other's.
void CrossLocks() {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, Rank(), 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (Rank() == 2) AwaitToken(0);
  MPI_Win_lock(MPI_LOCK_SHARED, 1 - Rank(), 0, window);
}

void Poll(int times_in_a_row) {
  int found = 0;
  while (!IsRaised("go")) {
    for (int i = 0; i < times_in_a_row; ++i)
      MPI_Iprobe(1, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
}

[[gnu::noinline]] void Crash(bool aborts) {
  prctl(PR_SET_DUMPABLE, 0);
  if (aborts) std::abort();
  *static_cast<volatile char*>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
}

// libgcc sorts such a frame at its first use, in memory from malloc(), whose lock free() holds.
void CrashInMallocBesideCompiledCode() {
  static char code[64];
  static struct {
    std::uint32_t length = 12, id = 0;
    std::uint8_t rules[8] = {1, 0, 1, 0x78, 16};
    std::uint32_t frames_length = 20, way_back = 20;
    void* begin = code;
    std::uint64_t size = sizeof code;
    std::uint32_t end = 0;
  } frames;
  prctl(PR_SET_DUMPABLE, 0);
  __register_frame(&frames);
  void* volatile block = malloc(5000);
  [[maybe_unused]] void* volatile next = malloc(5000);
  for (int time = 0; time < 2; ++time) free(block);
}

// As a crash reporter does, it calls the handler before it, and parks a second crash.
void InstallReporter() {
  static struct sigaction before {};
  struct sigaction reporter {};
  reporter.sa_flags = SA_SIGINFO;
  reporter.sa_sigaction = [](int signal, siginfo_t* fault, void* context) {
    static std::atomic<bool> has_entered = false;
    for (const bool is_second = has_entered.exchange(true); is_second;) pause();
    before.sa_sigaction(signal, fault, context);
  };
  sigaction(SIGABRT, &reporter, &before);
}

// The line that names the bad buffer then waits for ever.
void CrashWithFullErrorPipe() {
  int ends[2];
  prctl(PR_SET_DUMPABLE, 0);
  if (pipe2(ends, O_NONBLOCK) != 0) std::abort();
  while (write(ends[1], "x", 1) == 1) continue;
  fcntl(ends[1], F_SETFL, 0);
  dup2(ends[1], STDERR_FILENO);
  MPI_Comm_rank(MPI_COMM_WORLD,
                static_cast<int*>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)));
}

// A call that any signal would cut short, for each rank: three that sleep until the flag, and one
// that is in and out of the kernel all the time. It aborts if a result is short.
[[gnu::noinline]] void MakeFragileCalls() {
  static char block[1 << 20];
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || write(ends[1], block, 1000) < 0) abort();
  const int kind = Rank();
  if (fork() == 0) {
    close(ends[0]);
    while (kind != 3 && access("go", F_OK) != 0) usleep(10'000);
    std::ignore = write(ends[1], block, 1000);
    while (read(ends[1], block, sizeof block) > 0) continue;
    _exit(0);
  }
  const timeval limit{.tv_sec = 600};
  bool is_whole = true;
  if (kind == 0) is_whole = recv(ends[0], block, 2000, MSG_WAITALL) == 2000;
  if (kind == 1) is_whole = write(ends[0], block, sizeof block) == sizeof block;
  if (kind == 2) {
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    is_whole = read(ends[0], block, 1000) == 1000 && read(ends[0], block, 1000) == 1000;
  }
  while (kind == 3 && is_whole && access("go", F_OK) != 0)
    is_whole = write(ends[0], block, sizeof block) == sizeof block;
  if (!is_whole) abort();
  close(ends[0]);
  wait(nullptr);
}

[[gnu::noinline]] void Spin() {
  for (volatile int count = 0; count < 1'000'000;) count = count + 1;
}

// Rank 1 sends to rank 0, until the flag.
void StreamUntilGo(int size) {
  Stream stream(1);
  for (int is_over = 0; is_over == 0; Sleep(0.01)) {
    Rank() == 1 ? (void)stream.Send(0, size) : (void)stream.Receive(1, size);
    is_over = IsRaised("go");
    MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
}

// Rank 0's main thread waits like all the others, for a thread that is outside MPI.
void WaitForOwnThread() {
  std::thread worker([] {
    ComputeUntil("go");
    MPI_Send(nullptr, 0, MPI_BYTE, 0, 9, MPI_COMM_WORLD);
  });
  AwaitToken(0);
  worker.join();
}

// A signal handler keeps rank 0's main thread, while a second waiting thread takes in its message.
void WaitInSignalHandler() {
  constexpr int kWork = 8;
  if (Rank() == 1) {
    ComputeUntil("in-handler");
    MPI_Send(nullptr, 0, MPI_BYTE, 0, kWork, MPI_COMM_WORLD);
  }
  if (Rank() != 0) {
    AwaitToken(0);
    if (Rank() == 1) MPI_Send(nullptr, 0, MPI_BYTE, 0, 9, MPI_COMM_WORLD);
    return;
  }
  std::signal(SIGUSR1, [](int) {
    close(creat("in-handler", 0600));
    while (access("go", F_OK) != 0) usleep(10'000);
  });
  std::thread listener([main_thread = pthread_self()] {
    usleep(500'000);
    pthread_kill(main_thread, SIGUSR1);
    AwaitToken(1);
  });
  MPI_Recv(nullptr, 0, MPI_BYTE, 1, kWork, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  SendTokens();
  listener.join();
}

MPI_File OpenInAtomicMode() {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  return file;
}

// Rank 0 waits for a nonblocking write, and the others for rank 0.
void WaitForWrite() {
  MPI_File file = OpenInAtomicMode();
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite_all(file, "x", Rank() == 0 ? 1 : 0, MPI_CHAR, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

// Rank 0 never joins the others' nonblocking write.
void MissFileCall() {
  MPI_File file = OpenInAtomicMode();
  if (Rank() == 0) return AwaitToken(1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite_all(file, "x", 1, MPI_CHAR, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// Every file thread waits for a message, and so does every rank but rank 0, which computes.
void ComputeDuringFileCall() {
  MPI_File file = OpenInAtomicMode();
  MPI_Request request = MPI_REQUEST_NULL;
  if (Rank() == 1) AwaitToken(0);
  MPI_File_iwrite_all(file, "x", 1, MPI_CHAR, &request);
  if (Rank() == 0) {
    ComputeUntil("go");
    MPI_Send(nullptr, 0, MPI_BYTE, 1, 9, MPI_COMM_WORLD);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

}  // namespace

// This takes the place of the C library's, and makes a disk that answers only after "go".
extern "C" [[gnu::visibility("default")]] ssize_t pwrite(int descriptor, const void* data,
                                                         size_t bytes, off_t offset) {
  ComputeUntil("go");
  return syscall(SYS_pwrite64, descriptor, data, bytes, offset);
}

int main(int argc, char** argv) {
  const std::string scene = argv[1];
  int provided = 0;
  const bool has_threads =
      scene == "thread" || scene == "signal-handler" || scene == "receive-first-with-threads";
  if (scene == "crash-abort-handled") std::signal(SIGABRT, [](int) { _exit(42); });
  if (scene == "spin-with-sigurg") std::signal(SIGURG, [](int) { std::abort(); });
  MPI_Init_thread(&argc, &argv, has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &provided);
  GetReady();

  if (scene == "late-collector") {
    LateCollector();
  } else if (scene == "send-first") {
    SendFirst(kFloodCount, kResultBytes);
  } else if (scene == "large-send-first") {
    SendFirst(1, 1 << 20);
  } else if (scene == "short-send-behind-backlog") {
    WaitForSends(kFloodCount, kResultBytes, 64);
  } else if (scene == "large-send-behind-backlog") {
    WaitForSends(kFloodCount, kResultBytes, 1 << 20);
  } else if (scene == "send-beyond-pool") {
    WaitForSends(1, 48'000, 0);
  } else if (scene.starts_with("receive-first")) {
    ReceiveFirst(has_threads);
    return MPI_Finalize();
  } else if (scene.starts_with("stream-")) {
    StreamUntilGo(scene == "stream-long" ? 1 << 20 : kResultBytes);
  } else if (scene == "fragile-calls") {
    MakeFragileCalls();
  } else if (scene == "crossed-locks") {
    CrossLocks();
  } else if (scene == "signal-handler") {
    WaitInSignalHandler();
  } else if (scene == "slow-write") {
    WaitForWrite();
  } else if (scene == "missed-file-call") {
    MissFileCall();
  } else if (scene == "compute-during-file-call") {
    ComputeDuringFileCall();
  } else if (Rank() != 0) {
    AwaitToken(0);
  } else {
    if (scene == "poll") Poll(1);
    if (scene == "poll-often") Poll(1000);
    while (scene.starts_with("spin") && access("go", F_OK) != 0) Spin();
    if (scene == "crash-in-malloc-reported") InstallReporter();
    if (scene.starts_with("crash-in-malloc")) CrashInMallocBesideCompiledCode();
    if (scene == "crash-with-full-pipe") CrashWithFullErrorPipe();
    if (scene.starts_with("crash-")) Crash(scene != "crash-store");
    if (scene == "thread") WaitForOwnThread();
    ComputeUntil("go");
    SendTokens();
  }
  return Finish();
}
