// Remembers texts, so that one which many processes have to say is said once.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>

namespace sluice {

// It keeps digests of the first kCapacity different texts. Any later one always counts as new, so a
// full table repeats texts and loses none. It takes no lock, and may be in shared memory.
template <std::size_t kCapacity>
class SeenTexts {
 public:
  // Of all the callers with one text, the first gets true.
  bool add(std::string_view text) {
    const std::size_t digest = digest_of(text);
    for (std::atomic<std::size_t>& slot : digests_) {
      std::size_t found = kEmpty;
      if (slot.compare_exchange_strong(found, digest)) return true;
      if (found == digest) return false;
    }
    return true;
  }

  bool contains(std::string_view text) const {
    const std::size_t digest = digest_of(text);
    return std::ranges::any_of(digests_, [&](const auto& slot) { return slot.load() == digest; });
  }

 private:
  static constexpr std::size_t kEmpty = 0;
  static std::size_t digest_of(std::string_view text) {
    return std::hash<std::string_view>()(text) | 1;  // never kEmpty
  }

  std::array<std::atomic<std::size_t>, kCapacity> digests_;
};

}  // namespace sluice
