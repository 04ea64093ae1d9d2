// Message contents that can be told apart: every byte depends on sender, receiver and number.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace sluice_test {

using Bytes = std::vector<unsigned char>;

// A bijection in which every input bit affects every output bit.
inline std::uint64_t Scramble(std::uint64_t x) {
  for (int round = 0; round < 3; ++round) x = (x ^ (x >> 29)) * 0xd6e8feb86659fd93 + 1;
  return x ^ (x >> 32);
}

inline std::uint64_t Scramble(std::uint64_t a, std::uint64_t b, std::uint64_t c) {
  return Scramble(Scramble(Scramble(a) + b) + c);
}

inline Bytes Payload(int from, int to, std::uint64_t number, std::size_t size) {
  Bytes bytes((size + 7) / 8 * 8);
  std::uint64_t word = Scramble(from, to, number);
  const std::uint64_t stride = Scramble(word) | 1;
  for (std::size_t at = 0; at < size; at += 8, word += stride) std::memcpy(&bytes[at], &word, 8);
  bytes.resize(size);
  return bytes;
}

inline std::uint64_t Fingerprint(std::span<const unsigned char> bytes) {
  std::uint64_t state = bytes.size();
  for (std::size_t at = 0; at < bytes.size(); at += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[at], std::min<std::size_t>(8, bytes.size() - at));
    state = (state ^ word ^ (state >> 31)) * 0xd6e8feb86659fd93;
  }
  return Scramble(state);
}

}  // namespace sluice_test
