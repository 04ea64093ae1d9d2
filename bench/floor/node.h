// The floor under the main job: just enough of MPI to run it unchanged, with real processes, shared
// memory within a node, and authenticated TCP between nodes. It has no acknowledgements, credit,
// bounded pool or failure detection, so it shows how fast the job could be if those cost nothing.
//
// This file has the memory that a node's ranks share. They are forked from one process, so a
// pointer means the same in all of them.
#pragma once

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "base/types.h"
#include "floor/sockets.h"

namespace bench::floor {

using sluice::ConstBytes, sluice::kKiB, sluice::kMiB;

inline constexpr std::size_t kLargestMessage = 64 * kKiB;  // except for faces
inline constexpr int kLanesPerPair = 4;

inline long must(long result, const char* what) {
  if (result >= 0) return result;
  std::perror(what);
  std::_Exit(1);
}

struct Header {
  std::uint16_t source;
  std::uint16_t destination;
  std::uint32_t number;  // for each pair of ranks, since a lane's readers may overtake each other
  std::int32_t tag;
  std::uint32_t bytes;
};

// A piece of an arena. Its bytes follow it.
struct alignas(64) Block {
  std::atomic<int> users;
  std::byte* data() { return reinterpret_cast<std::byte*>(this + 1); }
};

struct Message {
  Header header;
  std::byte* data;
  Block* block;  // null if the payload is in `tiny`
  std::array<std::byte, 24> tiny;

  ConstBytes payload() const { return {block ? data : tiny.data(), header.bytes}; }
};

// For many writers and one reader at a time.
template <unsigned kCells>
class MessageQueue {
 public:
  bool push(const Message& message) {
    unsigned at = tail_.load();
    const auto seems_full = [&] { return static_cast<int>(at - known_head_.load() - kCells) >= 0; };
    do {
      if (seems_full()) known_head_.store(head_.load());
      if (seems_full()) return false;
    } while (!tail_.compare_exchange_weak(at, at + 1));
    cells_[at % kCells].message = message;
    cells_[at % kCells].stamp.store(at + 1);
    return true;
  }
  const Message* front() const {
    const unsigned at = head_.load(std::memory_order_relaxed);
    return cells_[at % kCells].stamp.load() == at + 1 ? &cells_[at % kCells].message : nullptr;
  }
  void pop() { head_.store(head_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

 private:
  struct alignas(64) Cell {
    std::atomic<unsigned> stamp;
    Message message;
  };
  alignas(128) std::atomic<unsigned> tail_;
  std::atomic<unsigned> known_head_;  // spares the writers the reader's cache line
  alignas(128) std::atomic<unsigned> head_;
  alignas(128) std::array<Cell, kCells> cells_;
};

// A TCP connection to another node, which any rank of this one may use.
struct Lane {
  int socket;
  // Held around each system call, or the kernel would put a second user to sleep.
  alignas(128) std::atomic<bool> is_claimed;
  std::atomic<bool> may_have_data;
  MessageQueue<256> outgoing;
  std::size_t rest_bytes;  // of a record that the last read left unfinished
  std::array<std::byte, kLargestMessage + 64> rest;

  bool try_claim() { return !is_claimed.load() && !is_claimed.exchange(true); }
};

// A long message from one rank of a node to another.
struct LocalFace {
  std::atomic<const std::byte*> data;  // `copy`, or the sender's own buffer; null once it is taken
  alignas(4096) std::array<std::byte, 256 * kKiB> copy;
};

struct RankMemory {
  pid_t pid;
  MessageQueue<2048> inbox;
  alignas(4096) std::array<std::byte, 8 * kMiB> arena;
};

// One rank's view of its node.
struct Node {
  int nodes = 1;
  std::vector<Listener> listeners;  // by rank
  int index = 0;
  int rank = 0;
  std::span<RankMemory> ranks;
  std::span<LocalFace> faces;
  std::span<Lane> lanes;  // kLanesPerPair for each node, of which this one's are unused
  int poller = -1;        // an edge-triggered epoll set of the lanes' sockets

  int per_node() const { return static_cast<int>(ranks.size()); }
  int job_size() const { return nodes * per_node(); }
  RankMemory& memory_of(int some_rank) const { return ranks[some_rank % per_node()]; }
  LocalFace& face(int source, int destination) const {
    return faces[source % per_node() * per_node() + destination % per_node()];
  }
};

// Forks the job, and returns in each of its ranks. The caller's own process exits with the job.
Node start_job(int ranks, int nodes);

}  // namespace bench::floor
