// Helpers for the test programs. They use standard MPI only, so they build against any MPI.
#pragma once

#include <mpi.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <map>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "support/payload.h"

#define EXPECT(condition) ::sluice_test::Expect(condition, #condition, __FILE__, __LINE__)

namespace sluice_test {

inline constexpr int kResultBytes = 8000;

inline int Rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

inline int Size() {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return size;
}

inline void Expect(bool holds, const char* condition, const char* file, int line) {
  if (holds) return;
  std::fprintf(stderr, "rank %d: %s:%d: expected %s\n", Rank(), file, line, condition);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

inline void Sleep(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

// Flags are files in the working directory. With them a rank can wait for another without calling
// MPI, so "does not need the other side" is tested without a stopwatch.
inline void Raise(const std::string& flag) { std::ofstream{flag}; }
inline bool IsRaised(const std::string& flag) { return access(flag.c_str(), F_OK) == 0; }
inline void ComputeUntil(const std::string& flag) {
  while (!IsRaised(flag)) Sleep(0.002);
}

using Sockets = std::set<ino_t>;

// The progress thread may close one meanwhile. TSan would report that as a race with fstat().
inline Sockets OpenTcpSockets() {
  Sockets sockets;
  for (int fd = 3; fd < 2048; ++fd) {
    int protocol = 0;
    socklen_t length = sizeof protocol;
    struct stat file {};
    if (getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) == 0 &&
        protocol == IPPROTO_TCP &&
        stat(("/proc/self/fd/" + std::to_string(fd)).c_str(), &file) == 0) {
      sockets.insert(file.st_ino);
    }
  }
  return sockets;
}

// No message waits for a connection between ranks, so a test that needs one has to.
inline void AwaitTcpSockets(std::size_t count, const Sockets& besides = {}) {
  for (int looks = 0;; ++looks) {
    Sockets sockets = OpenTcpSockets();
    for (const ino_t old : besides) sockets.erase(old);
    if (sockets.size() >= count) return;
    EXPECT(looks < 3000);
    Sleep(0.01);
  }
}

inline int Count(const MPI_Status& status) {
  int count = 0;
  MPI_Get_count(&status, MPI_BYTE, &count);
  return count;
}

// Numbers the messages to and from each peer, and checks every byte of each one that arrives. So a
// message that is lost, repeated, altered or out of order within its stream ends the job.
class Stream {
 public:
  explicit Stream(int tag, MPI_Comm world = MPI_COMM_WORLD, int salt = 0)
      : tag_(tag), world_(world), salt_(Scramble(tag, salt, 0)) {}

  void Send(int to, int size = kResultBytes) {
    MPI_Send(Next(to, size).data(), size, MPI_BYTE, to, tag_, world_);
  }

  void StartSend(int to, int size = kResultBytes) {
    const Bytes& bytes = buffers_.emplace_back(Next(to, size));
    MPI_Isend(bytes.data(), size, MPI_BYTE, to, tag_, world_, &requests_.emplace_back());
  }

  void FinishSends() {
    MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
    requests_.clear();
    buffers_.clear();
  }

  // Returns the sender.
  int Receive(int from, int size = kResultBytes) {
    Bytes bytes(size);
    MPI_Status status;
    MPI_Recv(bytes.data(), size, MPI_BYTE, from, tag_, world_, &status);
    EXPECT(from == MPI_ANY_SOURCE || from == status.MPI_SOURCE);
    Check(bytes, status);
    return status.MPI_SOURCE;
  }

  void Check(const Bytes& bytes, const MPI_Status& status) {
    const int from = status.MPI_SOURCE;
    EXPECT(status.MPI_TAG == tag_);
    EXPECT(Count(status) == static_cast<int>(bytes.size()));
    EXPECT(bytes == Payload(from, Rank(), salt_ + received_[from]++, bytes.size()));
  }

  Bytes Next(int to, int size) { return Payload(Rank(), to, salt_ + sent_[to]++, size); }
  int tag() const { return tag_; }

 private:
  int tag_;
  MPI_Comm world_;
  std::uint64_t salt_;
  std::map<int, std::uint64_t> sent_, received_;
  std::deque<Bytes> buffers_;
  std::vector<MPI_Request> requests_;
};

// Ends the program, after a look for messages that were delivered once too often.
inline int Finish() {
  MPI_Barrier(MPI_COMM_WORLD);
  int surplus = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &surplus, MPI_STATUS_IGNORE);
  EXPECT(!surplus);
  return MPI_Finalize();
}

}  // namespace sluice_test
