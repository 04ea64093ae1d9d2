// Lets a cache grow only while the heap has more to give.
#pragma once

#include <new>

#include "base/types.h"

namespace sluice {

// A program may run close to a limit on its memory. What is only a guess must then leave the last
// of the heap to the state of messages, without which the job would end.
class HeapAllowance {
 public:
  // Whether the cache may have this size.
  bool allows(std::size_t bytes) {
    constexpr std::size_t kStep = 64 * kKiB;
    constexpr std::size_t kLeftOver = 256 * kKiB;
    if (bytes <= allowed_) return true;
    void* volatile trial = ::operator new(bytes + kStep - allowed_ + kLeftOver, std::nothrow);
    if (!trial) return false;
    ::operator delete(trial);
    allowed_ = bytes + kStep;
    return true;
  }
  // The program may have taken what the cache has given back.
  void forget() { allowed_ = 0; }

 private:
  std::size_t allowed_ = 0;
};

}  // namespace sluice
