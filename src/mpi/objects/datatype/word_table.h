// The address of every word of an item whose runs are short and uneven, as those of an indexed type
// or a struct are. Copying by this table is a load and a store for each word, where following the
// runs would take a call of memcpy for each.
#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace sluice::mpi {

struct WordTable {
  // Whether this part of a stream of such items is made of whole words.
  bool covers(std::uint64_t offset, std::uint64_t bytes) const {
    return !displacements.empty() && ((offset | bytes) & (word_bytes - 1)) == 0;
  }

  // Copies the part of the stream that begins at `offset`. The items are `stride` bytes apart.
  template <class Direction>
  void copy(std::uintptr_t first_item, std::int64_t stride, std::uint64_t offset,
            typename Direction::Stream stream) const {
    word_bytes == 8 ? copy_words<Direction, 8>(first_item, stride, offset / 8, stream)
                    : copy_words<Direction, 4>(first_item, stride, offset / 4, stream);
  }

  std::uint64_t word_bytes = 0;  // 4 or 8
  std::vector<std::int32_t> displacements;

 private:
  template <class Direction, std::size_t kWordBytes>
  void copy_words(std::uintptr_t first_item, std::int64_t stride, std::uint64_t first_word,
                  typename Direction::Stream stream) const {
    const std::span<const std::int32_t> all = displacements;
    std::uintptr_t item = first_item + first_word / all.size() * stride;
    auto* next = stream.data();
    std::size_t skipped = first_word % all.size();
    for (std::size_t left = stream.size() / kWordBytes; left > 0; item += stride, skipped = 0) {
      const auto words = all.subspan(skipped, std::min(all.size() - skipped, left));
#pragma GCC unroll 4
      for (const std::int32_t displacement : words) {
        Direction::move(item + displacement, next, kWordBytes);
        next += kWordBytes;
      }
      left -= words.size();
    }
  }
};

}  // namespace sluice::mpi
