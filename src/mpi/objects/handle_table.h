// From the integers that a program holds to objects. Looking up takes no lock.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "mpi/objects/error/error.h"

namespace sluice::mpi {

// In MPICH's binary interface, bits 26 to 29 of a handle tell the kind of object, as in its null
// handle. We set both top bits if the program created it: with the top one alone, datatypes would
// clash with MPI_FLOAT_INT and the other pairs. That leaves 26 bits for an index.
inline constexpr std::uint32_t kHandleIndices = 1U << 26;

constexpr int handle_at(int null_handle, std::uint32_t index) {
  return static_cast<int>(0xc0000000U | static_cast<std::uint32_t>(null_handle) | index);
}
// At least kHandleIndices for a handle of any other kind.
constexpr std::uint32_t index_of(int null_handle, int handle) {
  return static_cast<std::uint32_t>(handle ^ handle_at(null_handle, 0));
}

// It has no destructor, so that the program's own exit handlers can still call MPI.
template <class T, int kNullHandle>
class HandleTable {
 public:
  T* find(int handle) const {
    const std::uint32_t index = index_of(kNullHandle, handle);
    if (index >= used_.load(std::memory_order_acquire)) return nullptr;
    return slot(index).object.load(std::memory_order_acquire);
  }

  int insert(T& object) {
    const std::lock_guard lock(mutex_);
    if (first_free_ == kHandleIndices) grow();
    const std::uint32_t index = first_free_;
    first_free_ = slot(index).next_free;
    slot(index).object.store(&object, std::memory_order_release);
    return handle_at(kNullHandle, index);
  }

  void erase(int handle) {
    const std::lock_guard lock(mutex_);
    const std::uint32_t index = index_of(kNullHandle, handle);
    slot(index).object.store(nullptr, std::memory_order_relaxed);
    slot(index).next_free = first_free_;
    first_free_ = index;
  }

 private:
  static constexpr std::uint32_t kPageSlots = 4096;

  struct Slot {
    std::atomic<T*> object;
    std::uint32_t next_free;
  };

  Slot& slot(std::uint32_t index) const { return pages_[index / kPageSlots][index % kPageSlots]; }

  void grow() {
    const std::uint32_t index = used_.load(std::memory_order_relaxed);
    if (index == kHandleIndices) fail(MPI_ERR_NO_MEM, "the program holds too many handles");
    if (index % kPageSlots == 0) pages_[index / kPageSlots] = new Slot[kPageSlots];
    slot(index).next_free = kHandleIndices;
    first_free_ = index;
    used_.store(index + 1, std::memory_order_release);
  }

  std::atomic<std::uint32_t> used_ = 0;
  std::uint32_t first_free_ = kHandleIndices;
  std::mutex mutex_;
  std::array<Slot*, kHandleIndices / kPageSlots> pages_{};
};

}  // namespace sluice::mpi
