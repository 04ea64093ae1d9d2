#include "mpi/objects/datatype/type_map.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace sluice::mpi {
namespace {

// Addresses are integers here, because those of MPI_BOTTOM start from null.
struct Gather {
  using Stream = Bytes;
  static void move(std::uintptr_t memory, std::byte* stream, std::size_t bytes) {
    std::memcpy(stream, reinterpret_cast<const void*>(memory), bytes);
  }
};

struct Scatter {
  using Stream = ConstBytes;
  static void move(std::uintptr_t memory, const std::byte* stream, std::size_t bytes) {
    std::memcpy(reinterpret_cast<void*>(memory), stream, bytes);
  }
};

// A halo's runs are a few values long. With a constant length, each is a load and a store.
template <class Direction>
void move_runs(std::uintptr_t memory, std::int64_t stride, std::uint64_t run_bytes,
               typename Direction::Stream stream) {
  const auto move_all = [&](auto bytes) {
    for (std::size_t at = 0; at < stream.size(); at += bytes, memory += stride) {
      Direction::move(memory, stream.data() + at, bytes);
    }
  };
  switch (run_bytes) {
    case 4:
      return move_all(std::integral_constant<std::size_t, 4>());
    case 8:
      return move_all(std::integral_constant<std::size_t, 8>());
    case 12:
      return move_all(std::integral_constant<std::size_t, 12>());
    case 16:
      return move_all(std::integral_constant<std::size_t, 16>());
    case 20:
      return move_all(std::integral_constant<std::size_t, 20>());
    case 24:
      return move_all(std::integral_constant<std::size_t, 24>());
    case 32:
      return move_all(std::integral_constant<std::size_t, 32>());
    default:
      return move_all(run_bytes);
  }
}

}  // namespace

TypeMap TypeMap::dense(std::uint64_t bytes) {
  TypeMap map;
  map.add({.item_bytes = bytes});
  return map;
}

// The result is a single loop, so repeating or appending that takes constant time and space.
TypeMap TypeMap::repeated(std::uint64_t count, std::int64_t stride) const {
  TypeMap result;
  if (count == 0 || bytes_ == 0) return result;
  Loop loop = loops_.front();
  const bool is_single = loops_.size() == 1;
  if (is_single && loop.count == 1) {
    loop.count = count;
    loop.stride = stride;
  } else if (is_single && (count == 1 || loop.count * loop.stride == std::uint64_t(stride))) {
    loop.count *= count;
  } else {
    loop = {.count = count,
            .stride = stride,
            .item_bytes = bytes_,
            .item = std::make_shared<const TypeMap>(*this)};
  }
  result.add(std::move(loop));
  return result;
}

void TypeMap::append(const TypeMap& other, std::int64_t displacement) {
  for (Loop loop : other.loops_) {
    loop.displacement += displacement;
    add(std::move(loop));
  }
}

bool TypeMap::is_dense() const {
  return loops_.empty() || (loops_.size() == 1 && loops_[0].is_run());
}

// Bytes that follow each other in memory are always joined into one run.
void TypeMap::add(Loop loop) {
  const std::uint64_t bytes = loop.count * loop.item_bytes;
  if (bytes == 0) return;
  if (!loop.item && loop.stride == static_cast<std::int64_t>(loop.item_bytes)) {
    loop = {.displacement = loop.displacement, .item_bytes = bytes};
  }
  loop.stream_offset = bytes_;
  bytes_ += bytes;
  if (!loops_.empty() && loop.is_run()) {
    Loop& last = loops_.back();
    if (last.is_run() && last.displacement + std::int64_t(last.item_bytes) == loop.displacement) {
      last.item_bytes += bytes;
      return;
    }
  }
  loops_.push_back(std::move(loop));
}

template <class Direction>
void TypeMap::copy(std::uintptr_t base, std::uint64_t offset,
                   typename Direction::Stream stream) const {
  auto loop = loops_.begin();
  if (offset != 0) loop = std::ranges::upper_bound(loops_, offset, {}, &Loop::stream_offset) - 1;
  for (offset -= loop->stream_offset; !stream.empty(); ++loop, offset = 0) {
    const std::uint64_t bytes = std::min(loop->count * loop->item_bytes - offset, stream.size());
    if (loop->is_run()) {
      Direction::move(base + loop->displacement + offset, stream.data(), bytes);
    } else {
      copy_loop<Direction>(*loop, base, offset, stream.first(bytes));
    }
    stream = stream.subspan(bytes);
  }
}

template <class Direction>
void TypeMap::copy_loop(const Loop& loop, std::uintptr_t base, std::uint64_t offset,
                        typename Direction::Stream stream) {
  std::uintptr_t item = base + loop.displacement + offset / loop.item_bytes * loop.stride;
  for (offset %= loop.item_bytes; !stream.empty(); offset = 0) {
    std::uint64_t items = 1;
    std::uint64_t bytes = std::min(loop.item_bytes - offset, stream.size());
    if (loop.item) {
      loop.item->copy<Direction>(item, offset, stream.first(bytes));
    } else if (bytes < loop.item_bytes) {
      Direction::move(item + offset, stream.data(), bytes);
    } else {
      items = stream.size() / loop.item_bytes;
      bytes = items * loop.item_bytes;
      move_runs<Direction>(item, loop.stride, loop.item_bytes, stream.first(bytes));
    }
    item += items * loop.stride;
    stream = stream.subspan(bytes);
  }
}

void TypeMap::gather(const std::byte* base, std::uint64_t offset, Bytes out) const {
  SLUICE_CHECK(offset + out.size() <= bytes_);
  if (!out.empty()) copy<Gather>(reinterpret_cast<std::uintptr_t>(base), offset, out);
}

void TypeMap::scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const {
  SLUICE_CHECK(offset + in.size() <= bytes_);
  if (!in.empty()) copy<Scatter>(reinterpret_cast<std::uintptr_t>(base), offset, in);
}

}  // namespace sluice::mpi
