// A rank's inbox or outbox: a bounded queue of packets in shared memory, without locks. Each header
// lies in a cell of one cache line, which the reader polls. All but tiny payloads lie in a ring of
// bytes beside the cells, or else the cell points at the place where the agent has received one.
//
// Any number of processes may write. A writer calls reserve(), fills the payload, calls commit(),
// and then wakes the reader as commit() says. Packets are read in the order of their reservations,
// so a writer that pauses before its commit holds up all later packets, but loses none. Only a
// writer that moves other ranks' packets must not do that, so its reservation can be *voided*.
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
#include "base/prefetch.h"
#include "base/stray_stores.h"
#include "base/wrapping.h"
#include "protocol/common/packet.h"

namespace sluice::shm {

inline constexpr std::size_t kCacheLine = 64;

// In zeroed memory that no constructor has run on, call initialize() first. It uses only the first
// footprint() bytes of the object.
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
  // The size of the ring of bytes is a power of two, from the second of these up to the first.
  static constexpr std::uint32_t kDataBytes = 2 * kMiB;
  static constexpr std::uint32_t kLeastDataBytes = 256 * kKiB;
  static_assert(kLeastDataBytes >= 2 * kMaxPayload, "an empty ring must take any packet");

  // A payload up to this size lies in its cell.
  using TinyPayload = std::array<std::byte, 16>;
  // Of a packet in the stream.
  using Place = std::uint32_t;

  struct Reservation {
    Place place() const { return end.cells - 1; }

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
    bool is_void = false;  // it is only to be popped
  };
  // Names a reservation to any process.
  struct Spot {
    Position end{};
    std::uint64_t payload_bytes = 0;

    // Whether the two use the same memory, in whichever turn of the ring.
    bool overlaps(const Spot& other, std::uint32_t size) const {
      const auto last = [&](const Spot& spot) { return offset_of(spot.end.bytes - 1, size); };
      const auto reaches = [&](const Spot& upper, const Spot& lower) {
        return last(upper) - last(lower) < padded(upper.payload_bytes);
      };
      const bool both_have_bytes = std::min(payload_bytes, other.payload_bytes) > kInlineBytes;
      return (end.cells - other.end.cells) % kCells == 0 ||
             (both_have_bytes && (reaches(*this, other) || reaches(other, *this)));
    }
  };

  static constexpr std::size_t footprint(std::uint32_t size) {
    return sizeof(PacketRing) - kDataBytes + size;
  }
  void initialize(std::uint32_t size = kDataBytes) {
    writers_size_.store(size);
    readers_size_.store(size);
    static_assert((kCounterOrigin & kStampMask) == 0, "zeroed cells must look unwritten");
    set_counters({.cells = kCounterOrigin, .bytes = 0});
  }

  // For a writer that commits sooner than a cache line travels. Any earlier, and the reader's
  // polling would take the line back.
  void expect_packet(std::size_t payload_bytes) const {
    prefetch_for_writing(&tail_);  // or it would come twice: to be read, and to be changed
    if (is_tiny(payload_bytes))
      prefetch_for_writing(&cells_[tail_.load(std::memory_order_relaxed).cells % kCells]);
  }
  // Returns nothing if the packet would take the ring past `usable_bytes`, or its cells are all in
  // use. Past `filling_bytes`, or half of the cells, the packet counts as urgent.
  std::optional<Reservation> reserve(std::size_t payload_bytes, std::uint32_t filling_bytes,
                                     std::uint32_t usable_bytes = kDataBytes) {
    return reserve(payload_bytes, filling_bytes, usable_bytes, [](Spot) {});
  }
  // `announce` is told of each spot just before the writer tries to take it.
  std::optional<Reservation> reserve(std::size_t payload_bytes, std::uint32_t filling_bytes,
                                     std::uint32_t usable_bytes, auto announce) {
    const std::uint32_t size = writers_size_.load();
    if (size == 0) return std::nullopt;
    usable_bytes = std::min(usable_bytes, size);
    const std::uint32_t urgent_packets = urgent_packets_.load();
    Position tail = tail_.load(std::memory_order_relaxed);
    Position head = known_head_.load(std::memory_order_acquire);
    bool head_is_fresh = false;
    while (true) {
      const Position end = after(tail, payload_bytes, size);
      const bool is_filling = exceeds(end, head, kCells / 2, std::min(filling_bytes, usable_bytes));
      if (is_filling && !head_is_fresh) {
        // The reader's own line is fetched only when the writers' copy of it looks bad.
        head = head_.load();
        known_head_.store(head, std::memory_order_release);
        tail = tail_.load(std::memory_order_relaxed);
        head_is_fresh = true;
      } else if (exceeds(end, head, kCells, usable_bytes)) {
        return std::nullopt;
      } else if (announce(Spot{end, payload_bytes}); tail_.compare_exchange(tail, end)) {
        Cell& cell = cells_[tail.cells % kCells];
        return Reservation{payload_of(cell, end, payload_bytes, size),
                           this,
                           &cell,
                           end,
                           is_filling,
                           urgent_packets};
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
    return commit(room, header,
                  is_tiny(room.payload.size()) ? room.cell->tiny_payload : TinyPayload{},
                  [] { return true; });
  }
  // The reader polls the cell, and so takes its line away between any two stores that are not close
  // together. A writer in a hurry therefore keeps a tiny payload to itself until now.
  static bool is_tiny(std::size_t payload_bytes) { return payload_bytes <= kInlineBytes; }
  // To look for a later packet takes two lines from other writers. That is left out if nothing has
  // been urgent, and the reader, when asked after the commit, needs no ordinary wake-up.
  static Wakeup commit(const Reservation& room, const PacketHeader& header, const TinyPayload& tiny,
                       const auto& needs_wakeups) {
    const std::uint64_t seal = seal_of(header, tiny, room.payload.size(), room.end);
    room.cell->header = header;
    room.cell->tiny_payload = tiny;
    room.cell->seal.store(seal);
    return wakeup_for(room, header, needs_wakeups());
  }

  // The same for a payload that stays where it is, in the ring's own mapping, until the packet has
  // been read. Its room in the ring is never touched, but bounds what the inbox holds.
  static Wakeup commit_reference(const Reservation& room, const PacketHeader& header,
                                 ConstBytes payload) {
    const auto tiny = std::bit_cast<TinyPayload>(
        Reference{payload.data() - reinterpret_cast<const std::byte*>(room.ring)});
    room.cell->header = header;
    room.cell->tiny_payload = tiny;
    room.cell->seal.store(seal_of(header, tiny, payload.size(), room.end, kReferenceBit));
    return wakeup_for(room, header, true);
  }

  // For a reservation that another process may void. The writer first reads blank_seal(), and then
  // makes sure that nobody has begun to void it. Of this and make_void(), only one succeeds.
  static std::uint64_t blank_seal(const Reservation& room) { return room.cell->seal.load(); }
  static std::optional<Wakeup> commit_unless_void(const Reservation& room,
                                                  const PacketHeader& header, std::uint64_t blank) {
    room.cell->header = header;
    const std::uint64_t seal =
        seal_of(header, room.cell->tiny_payload, room.payload.size(), room.end);
    if (!room.cell->seal.compare_exchange_strong(blank, seal)) return std::nullopt;
    return wakeup_for(room, header, true);
  }
  // Whether its cell has been reserved, and not yet been read.
  bool is_pending(const Spot& spot) const {
    const std::uint32_t head = head_.load().cells;
    return spot.end.cells - 1 - head < tail_.load().cells - head;
  }
  // Lets the reader pass a reservation that has not been committed, after which the caller must
  // wake it. Its writer may still store there, so no packet may use that memory until it is done.
  bool make_void(const Spot& spot) {
    std::atomic<std::uint64_t>& seal = cells_[(spot.end.cells - 1) % kCells].seal;
    std::uint64_t blank = seal.load();
    return ((blank ^ spot.end.cells) & kStampMask) != 0 && is_pending(spot) &&
           seal.compare_exchange_strong(blank, void_seal_of(spot));
  }

  // For a writer whose committed packet has become urgent since, before it wakes the reader.
  void note_urgent_packet() { ++urgent_packets_; }
  std::uint32_t urgent_packets() const { return urgent_packets_.load(); }  // it wraps
  // A hint that the reader will come to new packets soon by itself. A packet whose sender only
  // awaits an acknowledgement is then not urgent. It is a handshake: writers commit and then read
  // it, and whoever clears it must then hurry the reader if there is any packet.
  void set_reader_is_brisk(bool is_brisk) {
    if (reader_is_brisk_.load() != is_brisk) reader_is_brisk_.store(is_brisk);
  }
  // Where all but tiny payloads lie. Only the writer that reserves a part ever changes it.
  ConstBytes payload_memory(std::uint32_t size) const { return {data_.data(), size}; }
  Place last_reserved() const { return tail_.load().cells - 1; }

  bool is_empty() const { return head_.load() == tail_.load(); }  // not even a reservation
  // Anyone may ask. Long after a packet was read, the answer may be false again.
  bool has_read(Place place) const { return place - head_.load().cells >= kCells; }
  // The same, and false if the reader's counter has been damaged.
  bool has_surely_read(Place place) const {
    const Position head = head_.load();
    return place - head.cells >= kCells && !exceeds(tail_.load(), head, kCells, kDataBytes);
  }

  // Anyone may ask. `has_writer` must say whether some writer is between reserve() and commit().
  bool is_damaged(FunctionRef<bool()> has_writer) const {
    const Position head = head_.load();
    const Position tail = tail_.load();
    const std::uint32_t size = readers_size_.load();
    if (size == 0 || size != writers_size_.load()) return true;
    const bool looks_wrong = exceeds(tail, head, kCells, size) ||
                             (tail.cells != head.cells && !has_writer() && !is_written(head.cells));
    return looks_wrong && head_.load() == head;  // or else the reader has moved on meanwhile
  }

  // Only the reader may call the following. Anyone may call has_packet() for a hint.
  bool has_packet() const { return is_written(head_.load(std::memory_order_relaxed).cells); }
  // Unchecked, so only a hint.
  const PacketHeader& next_header() const {
    return cells_[head_.load(std::memory_order_relaxed).cells % kCells].header;
  }
  // Call it only if has_packet(). It returns nothing if the packet has been damaged.
  [[gnu::always_inline]] std::optional<Packet> front() {
    return packet_at(head_.load(std::memory_order_relaxed));
  }
  // The same two for a reader that reads ahead, given a packet that it has not popped.
  bool has_packet_behind(const Packet& read) const { return is_written(read.end.cells); }
  std::optional<Packet> behind(const Packet& read) { return packet_at(read.end); }
  bool is_half_empty_up_to(const Packet& read) const {
    return !exceeds(read.end, head_.load(), kCells / 2, readers_size_.load() / 2);
  }
  [[gnu::always_inline]] std::optional<Packet> packet_at(Position head) {
    Cell& cell = cells_[head.cells % kCells];
    const std::uint64_t seal = cell.seal.load(std::memory_order_relaxed);
    const std::size_t bytes = length_in(seal);
    const std::uint32_t size = readers_size_.load();
    const Position end = after(head, bytes, size);
    std::optional<Packet> packet = Packet{};
    packet->header = cell.header;
    packet->end = end;
    const TinyPayload tiny = cell.tiny_payload;
    if (size == 0 || bytes > kMaxPayload) [[unlikely]] {
      packet.reset();
    } else if (seal != seal_of(packet->header, tiny, bytes, end, seal & kReferenceBit))
        [[unlikely]] {
      packet = Packet{.end = end, .is_void = true};
      if (seal != void_seal_of({end, bytes})) packet.reset();
    } else {
      // These lines then come from the writer's core while the header is being matched.
      packet->payload =
          seal & kReferenceBit ? referred_to(tiny, bytes) : payload_of(cell, end, bytes, size);
      for (std::size_t at = 0; at < std::min(bytes, kKiB); at += kCacheLine)
        __builtin_prefetch(&packet->payload[at]);
    }
    return packet;  // one object throughout, since copying it would stall on its own stores
  }
  void pop(const Packet& front) { head_.store(front.end, std::memory_order_release); }
  // For a reader that leaves packets for later, and only if has_packet(). The next one then comes
  // from its writer's core while the program works on the last.
  void prefetch() {
    const Position head = head_.load(std::memory_order_relaxed);
    __builtin_prefetch(&cells_[(head.cells + 1) % kCells]);
    Cell& cell = cells_[head.cells % kCells];
    const std::uint64_t seal = cell.seal.load(std::memory_order_relaxed);
    const std::size_t bytes = length_in(seal);
    const std::uint32_t size = readers_size_.load();
    if (bytes > kMaxPayload || size == 0) return;
    const ConstBytes payload = seal & kReferenceBit
                                   ? referred_to(cell.tiny_payload, bytes)
                                   : payload_of(cell, after(head, bytes, size), bytes, size);
    prefetch_message(payload.first(std::min<std::uint64_t>(bytes, kMostBytesPrefetched)));
  }
  // If the ring is empty, has the next payload start at its beginning. A rank that keeps up then
  // stays within its first pages, and only a busy one pays for the ring's size.
  void rewind() {
    Position head = head_.load(std::memory_order_relaxed);
    const std::uint32_t size = readers_size_.load();
    // In laps of under a quarter, a writer finds the lines still in the reader's cache, which is
    // slower. But a new page costs every writer a fault, so each lap adds only one.
    constexpr std::uint32_t kPage = 4 * kKiB;
    const std::uint32_t lap = std::min(lap_bytes_ + kPage, size / 4);
    if (size == 0 || offset_of(head.bytes, size) < std::max(lap, kPage)) return;
    lap_bytes_ = lap;
    const Position start{head.cells, head.bytes + (size - offset_of(head.bytes, size))};
    if (tail_.compare_exchange(head, start)) head_.store(start);
  }
  // pop() is only a release store. The reader calls this before it looks for writers that wait for
  // room, so that either it sees such a writer or that writer sees the room.
  void publish_pops() { head_.store(head_.load(std::memory_order_relaxed)); }
  bool is_half_empty() const { return !holds_more_than(readers_size_.load() / 2); }
  bool is_mostly_empty() const {
    return !exceeds(tail_.load(), head_.load(), kCells / 4, readers_size_.load() / 4);
  }
  // Or more than half of its cells. Anyone may ask, for a hint.
  bool holds_more_than(std::uint32_t bytes) const {
    return exceeds(tail_.load(), head_.load(), kCells / 2, bytes);
  }

  // Empties the ring. Tests start the counters near their wrap-around.
  void start_counting_at(std::uint32_t cells, std::size_t bytes) {
    initialize();
    set_counters({cells, static_cast<std::uint32_t>(bytes)});
    for (Cell& cell : cells_) cell.seal.store(cells & kStampMask);
  }

 private:
  static constexpr std::size_t kInlineBytes = sizeof(TinyPayload);

  // Reads as 0 once it has been damaged.
  class Size {
   public:
    Size() { store(kDataBytes); }
    void store(std::uint32_t size) { word_.store(size); }
    std::uint32_t load() const {
      const std::uint64_t size = word_.load(std::memory_order_relaxed);
      const bool is_in_range = size - kLeastDataBytes <= kDataBytes - kLeastDataBytes;
      return is_in_range ? static_cast<std::uint32_t>(size) : 0;
    }

   private:
    Scrambled<std::uint64_t, 4> word_;
  };

  struct Reference {
    std::int64_t offset = 0;  // from the ring, and so the same in every process
    std::int64_t unused = 0;
  };

  static constexpr std::uint32_t kStampMask = (1U << 13) - 1;
  static constexpr std::uint64_t kReferenceBit = kStampMask + 1;
  static constexpr int kLengthShift = 14;
  // A void cell holds an old header, or zeroes, whose checksum may happen to be the void seal's.
  static constexpr std::uint64_t kVoidBit = std::uint64_t{1} << 31;
  static_assert(kCells < kStampMask && kMaxPayload < kVoidBit >> kLengthShift);

  struct alignas(kCacheLine) Cell {
    // The writer that has reserved the cell stores this last, which publishes the header and the
    // payload. From the lowest bit it holds a stamp, which is one more than the cell's position in
    // the stream; kReferenceBit; the payload's length; kVoidBit; and 32 bits of checksum.
    std::atomic<std::uint64_t> seal;
    PacketHeader header;
    TinyPayload tiny_payload;
  };
  static_assert(sizeof(Cell) == kCacheLine);

  // The checksum covers the position too, so a reader notices if it and the writer disagree.
  static std::uint64_t seal_of(const PacketHeader& header, const TinyPayload& tiny,
                               std::size_t payload_bytes, Position end,
                               std::uint64_t reference_bit = 0) {
    std::array<std::uint64_t, 8> words;
    words[0] = std::bit_cast<std::uint64_t>(end) ^ std::uint64_t{payload_bytes} << 12 ^
               reference_bit << 17;
    std::memcpy(&words[1], &header, sizeof header);
    std::memcpy(&words[6], tiny.data(), kInlineBytes);
    return checksum(words) >> 32 << 32 | payload_bytes << kLengthShift | reference_bit |
           (end.cells & kStampMask);
  }
  static std::uint64_t void_seal_of(const Spot& spot) {
    const std::array words{std::bit_cast<std::uint64_t>(spot.end), spot.payload_bytes};
    return checksum(words) >> 32 << 32 | kVoidBit | spot.payload_bytes << kLengthShift |
           (spot.end.cells & kStampMask);
  }
  static std::size_t length_in(std::uint64_t seal) {
    return (seal & (kVoidBit - 1)) >> kLengthShift;
  }
  bool is_written(std::uint32_t position) const {
    return ((cells_[position % kCells].seal.load() ^ (position + 1)) & kStampMask) == 0;
  }
  void set_counters(Position origin) {
    tail_.store(origin);
    known_head_.store(origin);
    head_.store(origin);
  }

  static Wakeup wakeup_for(const Reservation& room, const PacketHeader& header,
                           bool needs_wakeups) {
    PacketRing& ring = *room.ring;
    const bool can_wait = only_wants_ack(header) && ring.reader_is_brisk_.load();
    const Urgency urgency = can_wait ? Urgency::kNormal : header.urgency;
    if (room.is_filling || urgency == Urgency::kUrgent) {
      ring.note_urgent_packet();
      return {Urgency::kUrgent, 1};
    }
    const bool some_was_urgent = ring.urgent_packets_.load() != room.urgent_packets_before;
    if (!(some_was_urgent || needs_wakeups) || !ring.was_overtaken(room)) return {urgency, 1};
    return {some_was_urgent ? Urgency::kUrgent : Urgency::kNormal, kCells};
  }
  static bool only_wants_ack(const PacketHeader& header) {
    return (header.kind == PacketKind::kMessage && (header.flags & ~kHasSerial) == kWantsAck) ||
           (header.kind == PacketKind::kAckRequest && header.flags == 0);
  }
  bool was_overtaken(const Reservation& room) const {
    return tail_.load().cells != room.end.cells && is_written(room.end.cells);
  }
  static std::uint32_t padded(std::size_t bytes) {
    return static_cast<std::uint32_t>((bytes + kCacheLine - 1) / kCacheLine * kCacheLine);
  }
  static std::uint32_t offset_of(std::uint32_t bytes, std::uint32_t size) {
    return bytes & (size - 1);
  }
  // A payload is never split: one that would cross the end starts at the beginning.
  static Position after(Position start, std::size_t payload_bytes, std::uint32_t size) {
    if (payload_bytes <= kInlineBytes) return {start.cells + 1, start.bytes};
    const std::uint32_t until_end = size - offset_of(start.bytes, size);
    const std::uint32_t length = padded(payload_bytes);
    return {start.cells + 1, start.bytes + length + (length > until_end ? until_end : 0)};
  }
  static bool exceeds(Position end, Position head, std::uint32_t cells, std::uint32_t bytes) {
    return end.cells - head.cells > cells || end.bytes - head.bytes > bytes;
  }
  ConstBytes referred_to(const TinyPayload& tiny, std::size_t bytes) const {
    const auto address =
        reinterpret_cast<std::uintptr_t>(this) + std::bit_cast<Reference>(tiny).offset;
    return {std::bit_cast<const std::byte*>(address), bytes};
  }
  Bytes payload_of(Cell& cell, Position end, std::size_t bytes, std::uint32_t size) {
    if (bytes <= kInlineBytes) return {cell.tiny_payload.data(), bytes};
    return {data_.data() + offset_of(end.bytes - padded(bytes), size), bytes};
  }

  // The writers' words and the reader's are two lines apart, since processors fetch lines in pairs.
  //
  // The end of what has been reserved. Writers advance it by compare-and-swap, which gives them
  // their cell and bytes. So does the reader, in rewind().
  alignas(2 * kCacheLine) Scrambled<Position, 1> tail_;
  // The writers' copy of `head_`, which spares them the reader's line. Any writer may store a value
  // that it has read there, with release order. A stale one only makes the ring look fuller.
  Scrambled<Position, 2> known_head_;
  // Any writer raises it; see commit(). Only its changes matter, so any value is safe. These three
  // seldom change, so they are not in the line that the writers fight for.
  alignas(kCacheLine) std::atomic<std::uint32_t> urgent_packets_;
  Size writers_size_;  // of `data_`; each side has its own, in a line that it reads anyway
  Flag reader_is_brisk_;
  // The end of what has been read. Only the reader stores it, with at least release order, after
  // its last use of the packet. Writers may then reuse that room.
  alignas(2 * kCacheLine) Scrambled<Position, 3> head_;
  Size readers_size_;
  std::uint32_t lap_bytes_;  // the reader's, for rewind(); any value is safe
  // A cell and its bytes belong to their writer until the commit, and then to the reader.
  alignas(2 * kCacheLine) std::array<Cell, kCells> cells_;
  std::array<std::byte, kDataBytes> data_;
};

}  // namespace sluice::shm
