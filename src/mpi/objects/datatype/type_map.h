// Where the bytes of a datatype lie, as nested strided loops. Its size follows the description
// that the program gave, not the number of bytes described.
#pragma once

#include <memory>
#include <vector>

#include "base/types.h"

namespace sluice::mpi {

class TypeMap {
 public:
  TypeMap() = default;
  static TypeMap dense(std::uint64_t bytes);

  // `count` copies of this map, `stride` bytes apart.
  TypeMap repeated(std::uint64_t count, std::int64_t stride) const;
  void append(const TypeMap& other, std::int64_t displacement);

  std::uint64_t bytes() const { return bytes_; }
  // Whether the bytes are one run, in order.
  bool is_dense() const;

  // Copy the part of the stream that begins at `offset`.
  void gather(const std::byte* base, std::uint64_t offset, Bytes out) const;
  void scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const;

 private:
  struct Loop {
    std::uint64_t stream_offset = 0;
    std::int64_t displacement = 0;
    std::uint64_t count = 1;
    std::int64_t stride = 0;
    std::uint64_t item_bytes = 0;
    std::shared_ptr<const TypeMap> item;  // null: a run of bytes

    bool is_run() const { return count == 1 && !item; }
  };

  void add(Loop loop);
  template <class Direction>
  void copy(std::uintptr_t base, std::uint64_t offset, typename Direction::Stream stream) const;
  template <class Direction>
  static void copy_loop(const Loop& loop, std::uintptr_t base, std::uint64_t offset,
                        typename Direction::Stream stream);

  std::vector<Loop> loops_;
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::mpi
