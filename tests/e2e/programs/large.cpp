// Large messages where the kernel refuses one process a look into another, as many containers do.
//   large eperm|enosys|efault   what process_vm_readv fails with, from the start
//   large midway                it works at first, and then fails on every second rank
//   large halos                 it is allowed, and halos are read without a wait
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cerrno>
#include <cstddef>

#include "program.h"

using namespace sluice_test;

namespace {

// For all threads: the library's progress thread reads messages too.
void ForbidReadingOtherProcesses(int error) {
  sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | static_cast<unsigned>(error)),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(steps), steps};
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter) == 0);
  EXPECT(process_vm_readv(getpid(), nullptr, 0, nullptr, 0, 0) == -1 && errno == error);
}

// Everyone sends to everyone at once, so the inboxes fill.
void Exchange(Stream& stream) {
  for (const int size : {65'536, 65'537, 1 << 20, 3'000'001}) {
    for (int step = 1; step < Size(); ++step) stream.StartSend((Rank() + step) % Size(), size);
    for (int step = 1; step < Size(); ++step) stream.Receive(MPI_ANY_SOURCE, size);
    stream.FinishSends();
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

// The chunks must flow although the program makes no call.
void SendWhileComputing(Stream& stream, const std::string& flag) {
  constexpr int kSize = 5 << 20;
  if (Rank() == 0) {
    stream.StartSend(1, kSize);
    ComputeUntil(flag);
    stream.FinishSends();
  } else if (Rank() == 1) {
    stream.Receive(0, kSize);
    Raise(flag);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

void Allgather() {
  constexpr int kSize = 300'000;
  const auto block = [](int rank) { return Payload(rank, 0, 0, kSize); };
  Bytes all(static_cast<std::size_t>(kSize) * Size());
  MPI_Allgather(block(Rank()).data(), kSize, MPI_BYTE, all.data(), kSize, MPI_BYTE, MPI_COMM_WORLD);
  for (int rank = 0; rank < Size(); ++rank) {
    EXPECT(Bytes(all.begin() + rank * kSize, all.begin() + (rank + 1) * kSize) == block(rank));
  }
}

// The sender is away, so the receiver reads the halo itself, and does so before it waits.
void HalosAreAnsweredByAnyCall(Stream& stream) {
  constexpr int kHalo = 100'000;
  for (int step = 0; step < 5; ++step) {
    const std::string sent = "sent-" + std::to_string(step), seen = "seen-" + std::to_string(step);
    if (Rank() == 0) {
      stream.StartSend(1, kHalo);
      Sleep(0.001);
      Raise(sent);
      ComputeUntil(seen);
      stream.FinishSends();
      continue;
    }
    Bytes halo(kHalo);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    ComputeUntil(sent);
    MPI_Irecv(halo.data(), kHalo, MPI_BYTE, 0, stream.tag(), MPI_COMM_WORLD, &request);
    const Bytes before_the_wait = halo;
    Raise(seen);
    MPI_Wait(&request, &status);
    stream.Check(before_the_wait, status);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const std::string mode = argv[1];
  Stream stream(1);
  if (mode == "halos") {
    HalosAreAnsweredByAnyCall(stream);
    return Finish();
  }
  if (mode == "midway") {
    Exchange(stream);
    if (Rank() % 2 == 1) ForbidReadingOtherProcesses(EPERM);
  } else {
    const std::map<std::string, int> errors{
        {"eperm", EPERM}, {"enosys", ENOSYS}, {"efault", EFAULT}};
    ForbidReadingOtherProcesses(errors.at(mode));
  }
  Exchange(stream);
  SendWhileComputing(stream, "received");
  Allgather();
  return Finish();
}
