// Data for collectives to move and combine, and what they should make of it.
#pragma once

#include <bit>
#include <vector>

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective {

using Words = std::vector<std::uint64_t>;
inline constexpr std::size_t kWord = sizeof(std::uint64_t);

// Neither associative nor commutative, so a result tells the whole order of combining.
inline std::uint64_t mix(std::uint64_t left, std::uint64_t right) {
  const std::uint64_t mixed = (left + 1) * 0x9e3779b97f4a7c15 + right * 0xc2b2ae3d27d4eb4f;
  return mixed ^ (mixed >> 29);
}

inline Words words_from(int source, std::size_t count, int target = 0) {
  Words words(count);
  for (std::size_t index = 0; index < count; ++index)
    words[index] = mix(mix(source, target), index);
  return words;
}

class Mixing final : public Reduction {
 public:
  explicit Mixing(std::size_t element_words = 1) : Reduction(element_words * kWord) {}

  void combine(const std::byte* left, const std::byte* right, std::byte* out,
               std::size_t bytes) override {
    SLUICE_CHECK(bytes % element_bytes() == 0);
    for (std::size_t index = 0; index < bytes / kWord; ++index) {
      reinterpret_cast<std::uint64_t*>(out)[index] =
          mix(reinterpret_cast<const std::uint64_t*>(left)[index],
              reinterpret_cast<const std::uint64_t*>(right)[index]);
    }
  }
};

// The canonical order, written out afresh, over words_from(rank, count).
inline Words reference_reduction(int first, int end, std::size_t count) {
  if (end - first == 1) return words_from(first, count);
  const int middle = first + static_cast<int>(std::bit_floor(unsigned(end - first - 1)));
  Words result = reference_reduction(first, middle, count);
  const Words upper = reference_reduction(middle, end, count);
  for (std::size_t index = 0; index < count; ++index)
    result[index] = mix(result[index], upper[index]);
  return result;
}

// A program's buffer. A scattered one keeps its stream in every other byte.
class Memory final : Layout {
 public:
  Memory(const Words& words, bool scattered)
      : scattered_(scattered), count_(words.size()), storage_(count_ * (scattered ? 2 : 1)) {
    buffer().write(0, std::as_bytes(std::span(words)));
  }

  Buffer buffer() { return part(0, count_); }
  Buffer part(std::size_t first_word, std::size_t words) {
    auto* base = reinterpret_cast<std::byte*>(storage_.data() + first_word * (scattered_ ? 2 : 1));
    return {base, words * kWord, scattered_ ? static_cast<const Layout*>(this) : nullptr};
  }
  static Words words_in(const View& view) {
    Words words(view.bytes() / kWord);
    view.read(reinterpret_cast<std::byte*>(words.data()));
    return words;
  }
  Words words() { return words_in(buffer()); }

 private:
  void gather(const std::byte* base, std::uint64_t offset, Bytes out) const override {
    for (std::byte& byte : out) byte = base[2 * offset++];
  }
  void scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const override {
    for (const std::byte byte : in) base[2 * offset++] = byte;
  }

  bool scattered_;
  std::size_t count_;
  Words storage_;
};

}  // namespace sluice::collective
