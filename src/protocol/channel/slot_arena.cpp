#include "protocol/channel/slot_arena.h"

#include "base/check.h"

namespace sluice {

SlotArena::SlotArena(Bytes memory)
    : capacity_(
          static_cast<SlotIndex>(std::min<std::size_t>(memory.size() / kFootprint, kNoSlot - 1))),
      slots_(memory.data()),
      next_(reinterpret_cast<SlotIndex*>(slots_ + std::size_t{capacity_} * kSlotBytes)) {}

SlotIndex SlotArena::allocate(std::uint64_t payload_bytes) {
  const std::uint64_t count = slots_for(payload_bytes);
  SLUICE_CHECK(count <= free());
  SlotIndex chain = free_list_;
  SlotIndex* link = &chain;
  std::uint64_t taken = 0;
  for (; taken < count && *link != kNoSlot; ++taken) link = &next_[*link];
  free_list_ = *link;
  for (; taken < count; ++taken) {
    *link = touched_++;
    link = &next_[*link];
  }
  *link = kNoSlot;
  used_ += static_cast<SlotIndex>(count);
  return chain;
}

// A chain goes back whole and in order, so that its runs stay contiguous for the next message.
void SlotArena::release(SlotIndex chain) {
  SlotIndex last = chain;
  for (--used_; next_[last] != kNoSlot; --used_) last = next_[last];
  next_[last] = free_list_;
  free_list_ = chain;
}

}  // namespace sluice
