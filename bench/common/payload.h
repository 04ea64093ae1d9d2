// Test data that a receiver can check without being told anything: a 64-bit key decides every byte.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace bench {

// A bijection in which every input bit affects every output bit.
constexpr std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  return x ^ (x >> 32);
}

// A random number that depends on all of its arguments, and on their order.
template <typename... Parts>
constexpr std::uint64_t derive(std::uint64_t key, Parts... parts) {
  ((key = scramble(scramble(key + 0x9e3779b97f4a7c15) + static_cast<std::uint64_t>(parts))), ...);
  return key;
}

void fill_payload(std::span<std::byte> payload, std::uint64_t key);

// Compares every byte with what fill_payload makes of the key. Returns a checksum of the bytes that
// are really there, or nothing if one of them is wrong.
std::optional<std::uint64_t> check_payload(std::span<const std::byte> payload, std::uint64_t key);

}  // namespace bench
