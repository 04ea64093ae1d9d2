// Fixed memory cut into equal slots, which are chained to hold one message each. Any free slots
// will do for any message, so a count of slots is an exact promise of room.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace sluice {

using SlotIndex = std::uint32_t;
inline constexpr SlotIndex kNoSlot = ~SlotIndex{0};

class SlotArena {
 public:
  static constexpr std::size_t kSlotBytes = 256;
  static constexpr std::size_t kHeadBytes = 96;  // the start of a chain describes its message
  static constexpr std::size_t kFootprint = kSlotBytes + sizeof(SlotIndex);

  static std::uint64_t slots_for(std::uint64_t payload_bytes) {
    return (kHeadBytes + payload_bytes + kSlotBytes - 1) / kSlotBytes;
  }

  // The memory, aligned to 8 bytes, is touched only as far as it has been needed.
  explicit SlotArena(Bytes memory);

  std::uint64_t capacity() const { return capacity_; }
  std::uint64_t used() const { return used_; }
  std::uint64_t free() const { return capacity_ - used_; }
  std::uint64_t peak_bytes() const { return std::uint64_t{touched_} * kFootprint; }

  SlotIndex allocate(std::uint64_t payload_bytes);
  void release(SlotIndex chain);
  void* head(SlotIndex chain) const { return slots_ + std::size_t{chain} * kSlotBytes; }

  // Calls visit(offset, piece) for each contiguous piece of the payload's first `bytes`.
  template <class Visit>
  void for_each_piece(SlotIndex slot, std::uint64_t bytes, Visit visit) const {
    std::size_t skip = kHeadBytes;
    for (std::uint64_t offset = 0; offset < bytes; slot = next_[slot], skip = 0) {
      std::byte* start = static_cast<std::byte*>(head(slot)) + skip;
      std::uint64_t length = kSlotBytes - skip;
      for (; next_[slot] == slot + 1; ++slot) length += kSlotBytes;
      length = std::min(length, bytes - offset);
      visit(offset, Bytes(start, length));
      offset += length;
    }
  }

 private:
  SlotIndex capacity_;
  std::byte* slots_;
  SlotIndex* next_;
  SlotIndex free_list_ = kNoSlot;
  SlotIndex touched_ = 0;
  SlotIndex used_ = 0;
};

}  // namespace sluice
