#include "mpi/objects/datatype/type_map.h"

#include <algorithm>
#include <cstring>
#include <utility>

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
    const std::size_t runs = stream.size() / bytes;
#pragma GCC unroll 4
    for (std::size_t run = 0; run < runs; ++run, memory += stride) {
      Direction::move(memory, stream.data() + run * bytes, bytes);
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
    loop = {.count = count, .stride = stride, .item_bytes = bytes_, .item = as_item()};
  }
  result.add(std::move(loop));
  return result;
}

std::shared_ptr<const TypeMap> TypeMap::as_item() const {
  const auto item = std::make_shared<TypeMap>(*this);
  item->words_ = tabulate();
  return item;
}

// The table is never larger than the loops that it stands for.
WordTable TypeMap::tabulate() const {
  constexpr std::uint64_t kMostBytesPerLoop = 32;
  if (loops_.size() == 1 || bytes_ > kMostBytesPerLoop * loops_.size()) return {};
  std::uint64_t lengths = 0;
  visit_runs(0, 0, bytes_, [&](const Runs& runs) { return (lengths |= runs.bytes) % 4 == 0; });
  if (lengths % 4 != 0) return {};
  WordTable table{.word_bytes = lengths % 8 == 0 ? 8U : 4U};
  table.displacements.reserve(bytes_ / table.word_bytes);
  bool is_near = true;
  visit_runs(0, 0, bytes_, [&](const Runs& runs) {
    for (std::uint64_t run = 0; run < runs.count; ++run) {
      for (std::uint64_t at = 0; at < runs.bytes; at += table.word_bytes) {
        const auto displacement = static_cast<std::int64_t>(runs.start + run * runs.stride + at);
        is_near &= std::in_range<std::int32_t>(displacement);
        table.displacements.push_back(static_cast<std::int32_t>(displacement));
      }
    }
    return is_near;
  });
  return is_near ? table : WordTable{};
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

TypeMap::Course TypeMap::course() const {
  Course whole;
  const auto step_from = [&](const Course& before, std::int64_t start) {
    if (start < before.last_end) whole.order = std::max(whole.order, Order::kOverlapping);
    if (start < before.last_start) whole.order = Order::kAny;
  };
  for (const Loop& loop : loops_) {
    const Course item =
        loop.item ? loop.item->course() : Course{.last_end = std::int64_t(loop.item_bytes)};
    whole.order = std::max(whole.order, item.order);
    if (loop.count > 1) step_from(item, item.first_start + loop.stride);
    if (loop.stream_offset == 0) {
      whole.first_start = loop.displacement + item.first_start;
    } else {
      step_from(whole, loop.displacement + item.first_start);
    }
    const std::int64_t last_item = loop.displacement + std::int64_t(loop.count - 1) * loop.stride;
    whole.last_start = last_item + item.last_start;
    whole.last_end = last_item + item.last_end;
  }
  return whole;
}

template <class Visit>
bool TypeMap::walk(std::uint64_t base, std::uint64_t offset, std::uint64_t bytes,
                   const Visit& visit) const {
  auto loop = loops_.begin();
  if (offset != 0) loop = std::ranges::upper_bound(loops_, offset, {}, &Loop::stream_offset) - 1;
  for (offset -= loop->stream_offset; bytes > 0; ++loop, offset = 0) {
    const std::uint64_t part = std::min(loop->count * loop->item_bytes - offset, bytes);
    const bool goes_on = loop->is_run()
                             ? visit(Runs{base + loop->displacement + offset, part, 1, 0})
                             : walk_loop(*loop, base, offset, part, visit);
    if (!goes_on) return false;
    bytes -= part;
  }
  return true;
}

template <class Visit>
bool TypeMap::walk_loop(const Loop& loop, std::uint64_t base, std::uint64_t offset,
                        std::uint64_t bytes, const Visit& visit) {
  if constexpr (requires { visit.by_table(loop, base, offset, bytes); }) {
    if (loop.item && loop.item->words_.covers(offset, bytes)) {
      return visit.by_table(loop, base, offset, bytes);
    }
  }
  std::uint64_t item = base + loop.displacement + offset / loop.item_bytes * loop.stride;
  for (offset %= loop.item_bytes; bytes > 0; offset = 0) {
    const std::uint64_t part = std::min(loop.item_bytes - offset, bytes);
    const std::uint64_t items = loop.item || part < loop.item_bytes ? 1 : bytes / part;
    const bool goes_on = loop.item ? loop.item->walk(item, offset, part, visit)
                                   : visit(Runs{item + offset, part, items, loop.stride});
    if (!goes_on) return false;
    item += items * loop.stride;
    bytes -= items * part;
  }
  return true;
}

void TypeMap::visit_runs(std::uint64_t base, std::uint64_t offset, std::uint64_t bytes,
                         FunctionRef<bool(const Runs&)> visit) const {
  SLUICE_CHECK(offset + bytes <= bytes_);
  if (bytes > 0) walk(base, offset, bytes, visit);
}

// A visitor that uses up the stream.
template <class Direction>
struct TypeMap::Copier {
  bool operator()(const Runs& runs) const {
    const auto part = take(runs.bytes * runs.count);
    runs.count == 1 ? Direction::move(runs.start, part.data(), runs.bytes)
                    : move_runs<Direction>(runs.start, runs.stride, runs.bytes, part);
    return true;
  }
  bool by_table(const Loop& loop, std::uint64_t base, std::uint64_t offset,
                std::uint64_t bytes) const {
    loop.item->words_.template copy<Direction>(base + loop.displacement, loop.stride, offset,
                                               take(bytes));
    return true;
  }
  typename Direction::Stream take(std::uint64_t bytes) const {
    return std::exchange(stream, stream.subspan(bytes)).first(bytes);
  }

  typename Direction::Stream& stream;
};

template <class Direction>
void TypeMap::copy(const std::byte* base, std::uint64_t offset,
                   typename Direction::Stream stream) const {
  SLUICE_CHECK(offset + stream.size() <= bytes_);
  if (stream.empty()) return;
  walk(reinterpret_cast<std::uintptr_t>(base), offset, stream.size(), Copier<Direction>{stream});
}

void TypeMap::gather(const std::byte* base, std::uint64_t offset, Bytes out) const {
  copy<Gather>(base, offset, out);
}

void TypeMap::scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const {
  copy<Scatter>(base, offset, in);
}

}  // namespace sluice::mpi
