// Values in shared memory with one writer, whose readers never wait for it.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace sluice::shm {

// A value that one process publishes for others to glance at. Each word is whole; the set may mix
// two versions.
template <class Value>
class Published {
 public:
  void store(const Value& value, std::memory_order order = std::memory_order_relaxed) {
    const auto words = std::bit_cast<Words>(value);
    for (std::size_t i = 0; i < kWords; ++i) words_[i].store(words[i], order);
  }
  Value load(std::memory_order order = std::memory_order_relaxed) const {
    Words words;
    for (std::size_t i = 0; i < kWords; ++i) words[i] = words_[i].load(order);
    return std::bit_cast<Value>(words);
  }

 private:
  static constexpr std::size_t kWords = sizeof(Value) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWords>;
  std::array<std::atomic<std::uint64_t>, kWords> words_;
};

// The same for a value that must be read whole. A reader never waits for the writer, which may have
// been stopped halfway: there are two copies, and the version says which is finished.
template <class Value>
class PublishedWhole {
 public:
  void store(const Value& value) {
    const std::uint64_t next = version_.load() + 1;
    copies_[next % 2].store(value, std::memory_order_seq_cst);
    version_.store(next);
  }
  Value load() const {
    while (true) {
      const std::uint64_t version = version_.load();
      const Value value = copies_[version % 2].load(std::memory_order_seq_cst);
      if (version_.load() == version) return value;
    }
  }

 private:
  std::atomic<std::uint64_t> version_;
  std::array<Published<Value>, 2> copies_;
};

}  // namespace sluice::shm
