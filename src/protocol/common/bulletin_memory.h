// The shared memory in which the ranks of one machine hold collectives without messages.
//
// A communicator takes a *hall*, where each of its ranks has a *bulletin*. A rank posts *notes* on
// its own bulletin, and the others read them where they lie. See journal/bulletins.md.
#pragma once

#include <optional>

#include "base/stray_stores.h"
#include "base/types.h"

namespace sluice {

// Words with one writer, whose checksum also covers a key that the reader must know. So words that
// are stale, half written or overwritten by a stray store all look as if they were not there yet.
class SealedPair {
 public:
  using Words = std::array<std::uint64_t, 2>;

  void store(std::uint64_t key, Words words) {
    first_.store(words[0], std::memory_order_relaxed);
    second_.store(words[1], std::memory_order_relaxed);
    seal_.store(seal_of(key, words), std::memory_order_release);
  }
  std::optional<Words> load(std::uint64_t key) const {
    const std::uint64_t seal = seal_.load();
    const Words words{first_.load(std::memory_order_relaxed),
                      second_.load(std::memory_order_relaxed)};
    return seal == seal_of(key, words) ? std::optional(words) : std::nullopt;
  }

 private:
  static std::uint64_t seal_of(std::uint64_t key, Words words) {
    return checksum(std::array{key, words[0], words[1], words[0] >> 32, words[1] >> 32});
  }

  std::atomic<std::uint64_t> seal_;
  std::atomic<std::uint64_t> first_;
  std::atomic<std::uint64_t> second_;
};

// All zeroes is a valid state. Processors fetch cache lines in pairs, hence the alignment.
struct Bulletin {
  static constexpr std::size_t kCells = 64;
  static constexpr std::size_t kRingBytes = 256 * kKiB;

  struct alignas(128) Cell {
    SealedPair head;
    alignas(32) std::array<std::byte, 96> short_note;
  };

  // The round that its owner has reached. It needs no note of an earlier one.
  alignas(128) SealedPair round;
  // A handshake. A rank that stops looking at this bulletin sets its bit, and looks once more. The
  // owner writes, takes the bits, and sends each of those ranks a packet.
  alignas(128) std::atomic<std::uint64_t> sleepers;
  // On the bulletin of a team's first rank: a multiple of how many members have left.
  std::atomic<std::uint64_t> departures;
  std::array<Cell, kCells> cells;
  std::array<std::byte, kRingBytes> ring;  // for the notes that do not fit their cells
};

// Who has a hall. A communicator is known by a number that grows with its context.
struct Tenancy {
  static constexpr std::uint64_t kNumbers = 1 << 27;
  static constexpr std::int32_t kMostRanks = 1023;

  std::uint64_t tenant : 27 = 0;
  std::uint64_t newest : 27 = 0;  // of those that have asked for it, with or without success
  std::uint64_t ranks : 10 = 0;   // that have taken their seats, in teams that have not all left
};

class BulletinMemory {
 public:
  static constexpr int kHalls = 8;

  // The memory for this many ranks, or 0 if they can have none.
  static std::size_t bytes_for(std::int32_t ranks) {
    if (ranks < 2 || ranks > Tenancy::kMostRanks) return 0;
    return sizeof(Door) * kHalls + sizeof(Bulletin) * kHalls * ranks;
  }

  BulletinMemory() = default;
  BulletinMemory(std::byte* start, RankId first_rank, std::int32_t ranks)
      : doors_(reinterpret_cast<Door*>(start)), first_rank_(first_rank), ranks_(ranks) {}

  bool empty() const { return doors_ == nullptr; }
  std::int32_t ranks() const { return ranks_; }
  // Once, on zeroed memory.
  void initialize() const {
    for (int hall = 0; hall < kHalls && !empty(); ++hall) tenancy(hall).store({});
  }

  Scrambled<Tenancy>& tenancy(int hall) const { return doors_[hall].tenancy; }
  Bulletin& bulletin(int hall, RankId rank) const {
    return reinterpret_cast<Bulletin*>(doors_ + kHalls)[hall * ranks_ + (rank - first_rank_)];
  }

 private:
  struct alignas(128) Door {
    Scrambled<Tenancy> tenancy;
  };

  Door* doors_ = nullptr;
  RankId first_rank_ = 0;
  std::int32_t ranks_ = 0;
};

}  // namespace sluice
