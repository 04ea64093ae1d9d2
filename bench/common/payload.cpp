#include "common/payload.h"

#include <cstring>

namespace bench {
namespace {

using Block = std::uint64_t __attribute__((vector_size(16)));

// An arithmetic progression: it costs one addition per block, and no block ever repeats.
class BlockSequence {
 public:
  explicit BlockSequence(std::uint64_t key)
      : next_{derive(key, 0), derive(key, 1)}, stride_{derive(key, 2) | 1, derive(key, 3) | 1} {}

  Block next() { return next_ += stride_; }

 private:
  Block next_;
  Block stride_;
};

// The first `bytes` bytes at `from`, padded with zeros.
Block load(const void* from, std::size_t bytes) {
  Block block{};
  std::memcpy(&block, from, bytes);
  return block;
}

}  // namespace

void fill_payload(std::span<std::byte> payload, std::uint64_t key) {
  BlockSequence sequence(key);
  const std::size_t tail = payload.size() % sizeof(Block);
  const std::size_t whole = payload.size() - tail;
#pragma GCC unroll 4
  for (std::size_t at = 0; at < whole; at += sizeof(Block)) {
    const Block block = sequence.next();
    std::memcpy(payload.data() + at, &block, sizeof block);
  }
  if (tail > 0) {
    const Block block = sequence.next();
    std::memcpy(payload.data() + whole, &block, tail);
  }
}

std::optional<std::uint64_t> check_payload(std::span<const std::byte> payload, std::uint64_t key) {
  BlockSequence sequence(key);
  Block difference{};
  Block sum{};
  Block sum_of_sums{};  // makes the checksum depend on where each block is
  const auto take = [&](Block found, Block expected) {
    difference |= found ^ expected;
    sum += found;
    sum_of_sums += sum;
  };

  const std::size_t tail = payload.size() % sizeof(Block);
  const std::size_t whole = payload.size() - tail;
#pragma GCC unroll 4
  for (std::size_t at = 0; at < whole; at += sizeof(Block)) {
    take(load(payload.data() + at, sizeof(Block)), sequence.next());
  }
  if (tail > 0) {
    const Block expected = sequence.next();
    take(load(payload.data() + whole, tail), load(&expected, tail));
  }
  if ((difference[0] | difference[1]) != 0) return std::nullopt;
  return derive(payload.size(), sum[0], sum[1], sum_of_sums[0], sum_of_sums[1]);
}

}  // namespace bench
