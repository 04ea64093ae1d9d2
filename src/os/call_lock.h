// A mutex that also counts the threads that are in calls, whether they hold it or not. Both are in
// one word, so that a call costs two atomic operations.
#pragma once

#include <atomic>
#include <cstdint>

namespace sluice::os {

// All zeroes is free, with nobody in a call.
class CallLock {
 public:
  // Counts the thread, and locks.
  void enter() {
    std::uint32_t unused = 0;
    if (word_.compare_exchange_strong(unused, kOneCall | kLocked)) [[likely]]
      return;
    word_ += kOneCall;
    lock();
  }
  void leave() { release(kOneCall | kLocked); }
  std::uint32_t threads_in_calls() const { return word_.load() / kOneCall; }

  // These leave the count alone.
  bool try_lock() { return (word_.fetch_or(kLocked) & kLocked) == 0; }
  void lock() {
    if (!try_lock()) lock_after_others();
  }
  void unlock() { release(kLocked); }

 private:
  static constexpr std::uint32_t kLocked = 1;
  static constexpr std::uint32_t kWanted = 2;  // a thread may be asleep until it is free
  static constexpr std::uint32_t kOneCall = 4;

  void release(std::uint32_t share) {
    if ((word_.fetch_sub(share) & kWanted) != 0) wake_one();
  }
  void lock_after_others();
  void sleep_until_locked();
  void wake_one();

  std::atomic<std::uint32_t> word_;
};

}  // namespace sluice::os
