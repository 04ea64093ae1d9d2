// A value of several words in shared memory, which one thread at a time writes and any process
// reads.
//
// A writer may be paused halfway, and a reader must not have to wait for it. So there are two
// copies. The writer fills the one that is not in use, and then raises the version, which says
// which copy is finished. A reader tries again if the version has changed while it was reading.
#pragma once

#include <optional>

#include "base/stray_stores.h"

namespace sluice::shm {

template <class Value>
class Published {
 public:
  void store(const Value& value) {
    constexpr std::memory_order kRelease = std::memory_order_release;
    const std::uint64_t next = version_.load() + 1;
    const auto words = std::bit_cast<Words>(value);
    Copy& copy = copies_[next % 2];
    for (std::size_t i = 0; i < kWords; ++i) copy.words[i].store(words[i], kRelease);
    copy.check.store(checksum(words) + next, kRelease);
    version_.store(next, kRelease);
  }

  // Returns nothing before the first store, and after a stray store until the next proper one.
  std::optional<Value> load() const {
    while (true) {
      const std::uint64_t version = version_.load();
      const Copy& copy = copies_[version % 2];
      Words words;
      for (std::size_t i = 0; i < kWords; ++i) words[i] = copy.words[i].load();
      const bool is_sound = copy.check.load() == checksum(words) + version;
      if (version_.load() != version) continue;
      return is_sound ? std::optional(std::bit_cast<Value>(words)) : std::nullopt;
    }
  }

 private:
  static constexpr std::size_t kWords = sizeof(Value) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWords>;
  struct Copy {
    std::array<std::atomic<std::uint64_t>, kWords> words;
    std::atomic<std::uint64_t> check;
  };

  std::atomic<std::uint64_t> version_;
  std::array<Copy, 2> copies_;
};

}  // namespace sluice::shm
