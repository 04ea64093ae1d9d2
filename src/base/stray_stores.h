// Every rank's program can write to the shared memory, and one with a wild pointer will. These
// types make such a store harmless or evident. They defend against accidents, not against attacks.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace sluice {

// A boolean for which every bit pattern is valid. It is for hints, whose loss only causes delay.
class Flag {
 public:
  bool load(std::memory_order order = std::memory_order_seq_cst) const {
    return byte_.load(order) != 0;
  }
  void store(bool value, std::memory_order order = std::memory_order_seq_cst) {
    byte_.store(value, order);
  }
  bool exchange(bool value) { return byte_.exchange(value) != 0; }

 private:
  std::atomic<std::uint8_t> byte_;
};

// An atomic word that is stored through a one-to-one mixing function. Any stray store, even of zero
// or of one bit, turns it into a value that looks random, and so fails its reader's range check.
// Words that are checked against each other need different salts, or they would still agree after
// one value had been written over them all. It must be stored to before it is first loaded.
template <class Value, std::uint64_t kSalt = 0>
class Scrambled {
 public:
  Scrambled() { store(Value{}); }

  Value load(std::memory_order order = std::memory_order_seq_cst) const {
    return decode(word_.load(order));
  }
  void store(Value value, std::memory_order order = std::memory_order_seq_cst) {
    word_.store(encode(value), order);
  }
  bool compare_exchange(Value& expected, Value desired) {
    std::uint64_t word = encode(expected);
    if (word_.compare_exchange_strong(word, encode(desired))) return true;
    expected = decode(word);
    return false;
  }

 private:
  static constexpr std::uint64_t kFactor = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t kInverse = 0xf1de83e19937733d;
  static constexpr std::uint64_t kMask = 0x6a09e667f3bcc908 + kSalt * kFactor;
  static_assert(kFactor * kInverse == 1);

  static std::uint64_t fold(std::uint64_t word) { return word ^ word >> 32; }  // its own inverse
  static std::uint64_t encode(Value value) {
    return fold(std::bit_cast<std::uint64_t>(value) * kFactor) ^ kMask;
  }
  static Value decode(std::uint64_t word) {
    return std::bit_cast<Value>(fold(word ^ kMask) * kInverse);
  }

  std::atomic<std::uint64_t> word_;
};

// Each word is multiplied by an odd number of its own. The multiplications do not depend on each
// other, so a cache line takes a few nanoseconds. The upper bits are the best mixed.
template <std::size_t kCount>
std::uint64_t checksum(const std::array<std::uint64_t, kCount>& words) {
  static constexpr auto kFactors = [] {
    std::array<std::uint64_t, kCount> factors{};
    std::uint64_t state = 0;
    for (std::uint64_t& factor : factors) {
      state = state * 0x5851f42d4c957f2d + 0xbb67ae8584caa73b;
      factor = (state ^ state >> 29) | 1;
    }
    return factors;
  }();
  std::uint64_t sum = 0x3c6ef372fe94f82b;  // so that all zeroes is not its own checksum
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kCount; ++i) sum += words[i] * kFactors[i];
  return sum;
}

}  // namespace sluice
