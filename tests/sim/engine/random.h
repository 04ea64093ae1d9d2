// The simulator's only source of chance. It is our own, so that a seed means the same run with
// every standard library.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sluice::sim {

inline std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix(seed + 1)) {}

  std::uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  Random fork() { return Random(next()); }

  template <class T>
  T below(T limit) {
    return static_cast<T>(next() % static_cast<std::uint64_t>(limit));
  }
  // Both ends included.
  template <class T>
  T between(T low, std::type_identity_t<T> high) {
    return low + below<T>(high - low + 1);
  }
  // Every order of magnitude is about as likely as any other.
  std::uint64_t spread(std::uint64_t low, std::uint64_t high) {
    const int bits = between<int>(std::bit_width(low), std::bit_width(high));
    const std::uint64_t top = (std::uint64_t{1} << bits) - 1;
    return between(std::max(low, (top + 1) / 2), std::min(high, top));
  }
  Duration spread(Duration low, Duration high) {
    return Duration(spread(low.count(), high.count()));
  }
  Duration up_to(Duration limit) { return Duration(below(limit.count() + 1)); }
  bool percent(int chance) { return below(100) < chance; }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class T>
  const T& one_of(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }
  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[below(i)]);
  }
  void fill(Bytes out) {
    for (; out.size() > 8; out = out.subspan(8)) fill_word(out.first(8));
    if (!out.empty()) fill_word(out);
  }

 private:
  void fill_word(Bytes out) {
    const std::uint64_t word = next();
    std::memcpy(out.data(), &word, out.size());
  }

  std::uint64_t state_;
};

}  // namespace sluice::sim
