// Random choices that are the same on every rank and with every standard library.
#pragma once

#include <algorithm>
#include <cstring>
#include <initializer_list>
#include <vector>

#include "files/model/contents.h"

namespace files {

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) { state_ = next(); }

  Int between(Int low, Int high) { return low + static_cast<Int>(next() % (high - low + 1)); }
  Int below(Int limit) { return between(0, limit - 1); }
  bool one_in(Int n) { return below(n) == 0; }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[below(i)]);
  }

  Bytes bytes(Int size) {
    Bytes result(size + 8);
    for (Int at = 0; at < size; at += 8) {
      const std::uint64_t word = next();
      std::memcpy(&result[at], &word, 8);
    }
    result.resize(size);
    return result;
  }

 private:
  std::uint64_t next() {  // SplitMix64
    std::uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }

  std::uint64_t state_;
};

}  // namespace files
