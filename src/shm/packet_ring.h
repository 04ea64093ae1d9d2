// A rank's inbox or outbox: a bounded queue of packets in shared memory, without locks. Each header
// lies in a cell of one cache line, which the reader polls. All but tiny payloads lie in a ring of
// bytes beside the cells.
//
// Any number of processes may write. A writer calls reserve(), fills the payload, calls commit(),
// and then wakes the reader as commit() says. Packets are read in the order of their reservations,
// so a writer that pauses before its commit holds up all later packets, but loses none.
//
// One thread at a time may read. It calls has_packet(), front() and pop(). The payload belongs to
// the ring, and is valid until that pop().
//
// A program's stray store must not change a header unnoticed, or make a writer overwrite what is
// unread. So each cell carries a checksum, and the counters are scrambled. A damaged counter makes
// the ring look full to its writers and empty to its reader, until is_damaged() finds it. The
// payloads beside the cells are not covered, since that would cost another pass over every byte.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <optional>

#include "base/function_ref.h"
#include "protocol/common/packet.h"
#include "shm/stray_stores.h"

namespace sluice::shm {

inline constexpr std::size_t kCacheLine = 64;

// In zeroed memory that no constructor has run on, call initialize() first.
class PacketRing {
  struct Cell;
  // Both counts wrap, at a multiple of their ring's size.
  struct Position {
    std::uint32_t cells;
    std::uint32_t bytes;
    bool operator==(const Position&) const = default;
  };

 public:
  static constexpr std::uint32_t kCells = 1024;
  static constexpr std::uint32_t kDataBytes = 2 * kMiB;

  struct Reservation {
    Bytes payload;
    PacketRing* ring = nullptr;
    Cell* cell = nullptr;
    Position end{};
    bool is_filling = false;  // the reader should empty the ring even if its program computes
    std::uint32_t urgent_packets_before = 0;
  };
  // What a writer owes the reader after a commit: the arguments of RankBoard::notify().
  struct Wakeup {
    Urgency urgency = Urgency::kQuiet;
    std::int32_t packets = 0;
  };
  struct Packet {
    PacketHeader header;  // a copy, so that it cannot change after it has been checked
    ConstBytes payload;
    Position end;
  };

  void initialize() { set_counters({}); }

  // Returns nothing if the packet would take the ring past `usable_bytes`, or its cells are all in
  // use. Past `filling_bytes`, or half of the cells, the packet counts as urgent.
  std::optional<Reservation> reserve(std::size_t payload_bytes, std::uint32_t filling_bytes,
                                     std::uint32_t usable_bytes = kDataBytes) {
    const std::uint32_t urgent_packets = urgent_packets_.load();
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
      } else if (tail_.compare_exchange(tail, end)) {
        Cell& cell = cells_[tail.cells % kCells];
        return Reservation{
            payload_of(cell, end, payload_bytes), this, &cell, end, is_filling, urgent_packets};
      } else {
        head_is_fresh = false;
      }
    }
  }

  // Makes the packet visible, and returns the wake-up that its writer owes the reader.
  //
  // A packet that was reserved after this one may have been committed first. The reader could not
  // read past this one, so that packet's wake-up came in vain and has to be repeated now. A busy
  // collector's writers overtake each other all the time, and an urgent wake-up has the collector
  // copy its whole inbox into its pool. So the repeat is urgent only if the count of urgent packets
  // has changed since the reservation.
  //
  // No wake-up is lost that way. An urgent writer raises the count before it wakes the reader, and
  // this writer stores its seal before it reads the count. So either it sees the change, or the
  // other's wake-up is still to come and will find this packet ready. It is enough to look at the
  // very next cell, because if that is unfinished too, its writer does all this in turn.
  static Wakeup commit(const Reservation& room, const PacketHeader& header) {
    PacketRing& ring = *room.ring;
    room.cell->header = header;
    room.cell->seal.store(seal_of(header, *room.cell, room.payload.size(), room.end));
    if (room.is_filling || header.urgency == Urgency::kUrgent) {
      ring.note_urgent_packet();
      return {Urgency::kUrgent, 1};
    }
    if (!ring.was_overtaken(room)) return {header.urgency, 1};
    const bool by_urgent_packet = ring.urgent_packets_.load() != room.urgent_packets_before;
    return {by_urgent_packet ? Urgency::kUrgent : Urgency::kNormal, kCells};
  }

  // For a writer whose committed packet has become urgent since, before it wakes the reader.
  void note_urgent_packet() { ++urgent_packets_; }

  // Anyone may ask. `has_writer` must say whether some writer is between reserve() and commit().
  bool is_damaged(FunctionRef<bool()> has_writer) const {
    const Position head = head_.load();
    const Position tail = tail_.load();
    const bool looks_wrong = exceeds(tail, head, kCells, kDataBytes) ||
                             (tail.cells != head.cells && !has_writer() && !is_written(head.cells));
    return looks_wrong && head_.load() == head;  // or else the reader has moved on meanwhile
  }

  // Only the reader may call the following. Anyone may call has_packet() for a hint.
  bool has_packet() const { return is_written(head_.load(std::memory_order_relaxed).cells); }
  // Unchecked, so only a hint.
  PacketKind next_kind() const {
    return cells_[head_.load(std::memory_order_relaxed).cells % kCells].header.kind;
  }
  // Call it only if has_packet(). It returns nothing if the packet has been damaged.
  std::optional<Packet> front() {
    const Position head = head_.load(std::memory_order_relaxed);
    Cell& cell = cells_[head.cells % kCells];
    const std::uint64_t seal = cell.seal.load(std::memory_order_relaxed);
    const std::size_t bytes = static_cast<std::uint32_t>(seal) >> kStampBits;
    const PacketHeader header = cell.header;
    const Position end = after(head, bytes);
    if (bytes > kMaxPayload || seal != seal_of(header, cell, bytes, end)) [[unlikely]] {
      return std::nullopt;
    }
    return Packet{header, payload_of(cell, end, bytes), end};
  }
  void pop(const Packet& front) { head_.store(front.end, std::memory_order_release); }
  // If the ring is empty, has the next payload start at its beginning. A rank that keeps up then
  // stays within its first pages, and only a busy one pays for the ring's size.
  void rewind() {
    Position head = head_.load(std::memory_order_relaxed);
    if (head.bytes % kDataBytes < kRewindAfter) return;
    const Position start{head.cells, head.bytes + (kDataBytes - head.bytes % kDataBytes)};
    if (tail_.compare_exchange(head, start)) head_.store(start);
  }
  // pop() is only a release store. The reader calls this before it looks for writers that wait for
  // room, so that either it sees such a writer or that writer sees the room.
  void publish_pops() { head_.store(head_.load(std::memory_order_relaxed)); }
  bool is_half_empty() const {
    return !exceeds(tail_.load(), head_.load(), kCells / 2, kDataBytes / 2);
  }

  // Empties the ring. Tests start the counters near their wrap-around.
  void start_counting_at(std::uint32_t cells, std::size_t bytes) {
    set_counters({cells, static_cast<std::uint32_t>(bytes)});
    for (Cell& cell : cells_) cell.seal.store(cells & kStampMask);
  }

 private:
  static constexpr std::size_t kInlineBytes = 16;
  // Any sooner, and a writer finds the lines still in the reader's cache, which is slower.
  static constexpr std::uint32_t kRewindAfter = 512 * kKiB;

  static constexpr int kStampBits = 15;
  static constexpr std::uint32_t kStampMask = (1U << kStampBits) - 1;
  static_assert(kCells < kStampMask && kMaxPayload < std::uint64_t{1} << (32 - kStampBits));

  struct alignas(kCacheLine) Cell {
    // The writer that has reserved the cell stores this last, which publishes the header and the
    // payload. From the lowest bit it holds a stamp, which is one more than the cell's position in
    // the stream; the payload's length; and 32 bits of checksum.
    std::atomic<std::uint64_t> seal;
    PacketHeader header;
    std::array<std::byte, kInlineBytes> tiny_payload;
  };
  static_assert(sizeof(Cell) == kCacheLine);

  // The checksum covers the position too, so a reader notices if it and the writer disagree.
  static std::uint64_t seal_of(const PacketHeader& header, const Cell& cell,
                               std::size_t payload_bytes, Position end) {
    std::array<std::uint64_t, 8> words;
    words[0] = std::bit_cast<std::uint64_t>(end) ^ std::uint64_t{payload_bytes} << 12;
    std::memcpy(&words[1], &header, sizeof header);
    std::memcpy(&words[6], cell.tiny_payload.data(), kInlineBytes);
    return checksum(words) >> 32 << 32 | payload_bytes << kStampBits | (end.cells & kStampMask);
  }
  bool is_written(std::uint32_t position) const {
    return ((cells_[position % kCells].seal.load() ^ (position + 1)) & kStampMask) == 0;
  }
  void set_counters(Position origin) {
    tail_.store(origin);
    known_head_.store(origin);
    head_.store(origin);
  }

  bool was_overtaken(const Reservation& room) const {
    return tail_.load().cells != room.end.cells && is_written(room.end.cells);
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

  // The writers' words and the reader's are two lines apart, since processors fetch lines in pairs.
  //
  // The end of what has been reserved. Writers advance it by compare-and-swap, which gives them
  // their cell and bytes. So does the reader, in rewind().
  alignas(2 * kCacheLine) Scrambled<Position, 1> tail_;
  // The writers' copy of `head_`, which spares them the reader's line. Any writer may store a value
  // that it has read there, with release order. A stale one only makes the ring look fuller.
  Scrambled<Position, 2> known_head_;
  // Any writer raises it; see commit(). Only its changes matter, so any value is safe.
  std::atomic<std::uint32_t> urgent_packets_;
  // The end of what has been read. Only the reader stores it, with at least release order, after
  // its last use of the packet. Writers may then reuse that room.
  alignas(2 * kCacheLine) Scrambled<Position, 3> head_;
  // A cell and its bytes belong to their writer until the commit, and then to the reader.
  alignas(2 * kCacheLine) std::array<Cell, kCells> cells_;
  std::array<std::byte, kDataBytes> data_;
};

}  // namespace sluice::shm
