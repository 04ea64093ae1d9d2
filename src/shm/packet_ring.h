// A bounded queue of packets in shared memory, with many writers and one reader. Headers lie in
// cells of one cache line, where the reader polls; all but tiny payloads lie in a ring beside them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "protocol/channel/packet.h"

namespace sluice::shm {

inline constexpr std::size_t kCacheLine = 64;

// All zeroes is an empty ring.
class PacketRing {
  struct Cell;

 public:
  static constexpr std::uint32_t kCells = 1024;
  static constexpr std::uint32_t kDataBytes = 2 * kMiB;

  struct Reservation {
    Bytes payload;
    const PacketRing* ring = nullptr;
    Cell* cell = nullptr;
    std::uint32_t stamp = 0;
    bool is_filling = false;  // the reader should empty the ring even if it is busy
  };
  struct Packet {
    const PacketHeader& header;
    ConstBytes payload;
  };

  // A writer that stops between these two holds up the reader, and loses nothing.
  std::optional<Reservation> reserve(std::size_t payload_bytes, std::uint32_t filling_bytes,
                                     std::uint32_t usable_bytes = kDataBytes) {
    Position tail = tail_.load(std::memory_order_relaxed);
    Position head = known_head_.load(std::memory_order_acquire);
    bool head_is_fresh = false;
    while (true) {
      const Position end = after(tail, payload_bytes);
      const bool is_filling = exceeds(end, head, kCells / 2, std::min(filling_bytes, usable_bytes));
      if (is_filling && !head_is_fresh) {
        // The reader's own line is fetched only when the writers' copy of it looks bad.
        head = head_.load();
        known_head_.store(head, std::memory_order_release);
        tail = tail_.load(std::memory_order_relaxed);
        head_is_fresh = true;
      } else if (exceeds(end, head, kCells, usable_bytes)) {
        return std::nullopt;
      } else if (tail_.compare_exchange_weak(tail, end)) {
        Cell& cell = cells_[tail.cells % kCells];
        return Reservation{payload_of(cell, end, payload_bytes), this, &cell, end.cells,
                           is_filling};
      } else {
        head_is_fresh = false;
      }
    }
  }

  // Returns how urgently the reader must be woken.
  static Urgency commit(const Reservation& room, const PacketHeader& header) {
    room.cell->header = header;
    room.cell->payload_bytes = static_cast<std::uint32_t>(room.payload.size());
    room.cell->stamp.store(room.stamp);
    return room.is_filling || room.ring->was_overtaken(room) ? Urgency::kUrgent : header.urgency;
  }

  // The rest is the reader's.
  bool has_packet() const {
    const std::uint32_t next = head_.load(std::memory_order_relaxed).cells;
    return cells_[next % kCells].stamp.load() == next + 1;
  }
  Packet front() {
    const Position head = head_.load(std::memory_order_relaxed);
    Cell& cell = cells_[head.cells % kCells];
    return {cell.header, payload_of(cell, after(head, cell.payload_bytes), cell.payload_bytes)};
  }
  void pop() {
    const Position head = head_.load(std::memory_order_relaxed);
    head_.store(after(head, cells_[head.cells % kCells].payload_bytes), std::memory_order_release);
  }
  // If the ring is empty, has the next payload start at its beginning. A rank that keeps up then
  // stays within its first pages, and only a busy one pays for the ring's size.
  void rewind() {
    Position head = head_.load(std::memory_order_relaxed);
    if (head.bytes % kDataBytes < kRewindAfter) return;
    const Position start{head.cells, head.bytes + (kDataBytes - head.bytes % kDataBytes)};
    if (tail_.compare_exchange_strong(head, start)) head_.store(start);
  }
  // Orders the pops before what follows, so that a writer about to sleep is seen or sees them.
  void publish_pops() { head_.store(head_.load(std::memory_order_relaxed)); }
  bool is_half_empty() const {
    return !exceeds(tail_.load(), head_.load(), kCells / 2, kDataBytes / 2);
  }

  // Empties the ring. Tests start the counters near their wrap-around.
  void start_counting_at(std::uint32_t cells, std::size_t bytes) {
    const Position origin{cells, static_cast<std::uint32_t>(bytes)};
    for (std::atomic<Position>* count : {&tail_, &known_head_, &head_}) count->store(origin);
    for (Cell& cell : cells_) cell.stamp.store(cells);
  }

 private:
  static constexpr std::size_t kInlineBytes = 16;
  // Any sooner, and a writer finds the lines still in the reader's cache, which is slower.
  static constexpr std::uint32_t kRewindAfter = 512 * kKiB;

  struct alignas(kCacheLine) Cell {
    std::atomic<std::uint32_t> stamp;  // one more than its position, once it is written
    std::uint32_t payload_bytes;
    PacketHeader header;
    std::array<std::byte, kInlineBytes> tiny_payload;
  };
  static_assert(sizeof(Cell) == kCacheLine);

  // Both counts wrap, at a multiple of their ring's size.
  struct alignas(8) Position {
    std::uint32_t cells;
    std::uint32_t bytes;
  };
  static_assert(std::atomic<Position>::is_always_lock_free);

  // A later packet that was committed first may have woken the reader in vain.
  bool was_overtaken(const Reservation& room) const {
    return tail_.load().cells != room.stamp &&
           cells_[room.stamp % kCells].stamp.load() == room.stamp + 1;
  }
  static std::uint32_t padded(std::size_t bytes) {
    return static_cast<std::uint32_t>((bytes + kCacheLine - 1) / kCacheLine * kCacheLine);
  }
  // A payload is never split: one that would cross the end starts at the beginning.
  static Position after(Position start, std::size_t payload_bytes) {
    if (payload_bytes <= kInlineBytes) return {start.cells + 1, start.bytes};
    const std::uint32_t until_end = kDataBytes - start.bytes % kDataBytes;
    const std::uint32_t length = padded(payload_bytes);
    return {start.cells + 1, start.bytes + length + (length > until_end ? until_end : 0)};
  }
  static bool exceeds(Position end, Position head, std::uint32_t cells, std::uint32_t bytes) {
    return end.cells - head.cells > cells || end.bytes - head.bytes > bytes;
  }
  Bytes payload_of(Cell& cell, Position end, std::size_t bytes) {
    if (bytes <= kInlineBytes) return {cell.tiny_payload.data(), bytes};
    return {data_.data() + (end.bytes - padded(bytes)) % kDataBytes, bytes};
  }

  // Two lines apart, since processors fetch lines in pairs.
  alignas(2 * kCacheLine) std::atomic<Position> tail_;
  std::atomic<Position> known_head_;
  alignas(2 * kCacheLine) std::atomic<Position> head_;
  alignas(2 * kCacheLine) std::array<Cell, kCells> cells_;
  std::array<std::byte, kDataBytes> data_;
};

}  // namespace sluice::shm
