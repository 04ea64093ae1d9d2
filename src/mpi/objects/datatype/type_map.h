// Where the bytes of a datatype lie, as nested strided loops. Its size follows the description
// that the program gave, not the number of bytes described.
#pragma once

#include <memory>
#include <vector>

#include "base/function_ref.h"
#include "base/runs.h"
#include "mpi/objects/datatype/word_table.h"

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
  bool is_one_loop() const { return loops_.size() == 1; }

  // How each run lies to the one before it in the stream, from the best case to the worst.
  enum class Order : std::uint8_t {
    kIncreasing,   // it starts at or after that one's end
    kOverlapping,  // at or after that one's start
    kAny,
  };
  Order order() const { return course().order; }

  // Visits the runs of a part of the stream, for as long as the visitor returns true.
  void visit_runs(std::uint64_t base, std::uint64_t offset, std::uint64_t bytes,
                  FunctionRef<bool(const Runs&)> visit) const;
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

  struct Course {
    Order order = Order::kIncreasing;
    std::int64_t first_start = 0;
    std::int64_t last_start = 0;
    std::int64_t last_end = 0;
  };

  template <class Direction>
  struct Copier;

  void add(Loop loop);
  std::shared_ptr<const TypeMap> as_item() const;
  WordTable tabulate() const;
  Course course() const;
  template <class Visit>
  bool walk(std::uint64_t base, std::uint64_t offset, std::uint64_t bytes,
            const Visit& visit) const;
  template <class Visit>
  static bool walk_loop(const Loop& loop, std::uint64_t base, std::uint64_t offset,
                        std::uint64_t bytes, const Visit& visit);
  template <class Direction>
  void copy(const std::byte* base, std::uint64_t offset, typename Direction::Stream stream) const;

  std::vector<Loop> loops_;
  std::uint64_t bytes_ = 0;
  WordTable words_;  // empty unless this is a loop's item, and has short runs
};

}  // namespace sluice::mpi
