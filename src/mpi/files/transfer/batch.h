// A file access may touch billions of separate runs of bytes, so it is never listed whole. It is
// worked through in batches. A batch is a bounded list of runs in the file, followed in memory by
// room for their data, so that both can travel to another rank as one message.
#pragma once

#include <memory>

#include "mpi/objects/datatype/type_map.h"
#include "protocol/rank/base/buffer.h"

namespace sluice::mpi {

// Bytes of a file, from `start` up to but not including `end`.
struct FileRange {
  std::uint64_t start = 0;
  std::uint64_t end = 0;

  std::uint64_t bytes() const { return end - start; }
};

// A run is a range of consecutive bytes, and one Runs describes several of equal length and stride.
// This goes through a list of Runs one run at a time.
class RunCursor {
 public:
  explicit RunCursor(std::span<const Runs> runs) : rest_(runs) {}

  explicit operator bool() const { return !rest_.empty(); }
  FileRange operator*() const {
    const std::uint64_t start = rest_.front().start + index_ * rest_.front().stride;
    return {start, start + rest_.front().bytes};
  }
  void operator++() {
    if (++index_ < rest_.front().count) return;
    rest_ = rest_.subspan(1);
    index_ = 0;
  }

 private:
  std::span<const Runs> rest_;
  std::uint64_t index_ = 0;
};

// A copy in memory of a range of a file. It is shorter than the range if the file ends there.
struct FileImage {
  std::uint64_t start = 0;
  ConstBytes bytes;

  // Copies runs until `out` is full or the image lacks a byte, and returns how much it copied.
  std::size_t copy_runs(RunCursor runs, Bytes out) const;
};

class Batch {
 public:
  static constexpr std::size_t kMostRuns = 4096;
  static constexpr std::size_t kMostBytes = 512 * kKiB;  // that data() has room for

  void clear() { storage_->count = storage_->bytes = 0; }
  // False, and nothing is added, if the list is full.
  bool add(const Runs& runs);

  RunCursor runs() const { return RunCursor({storage_->runs, storage_->count}); }
  std::uint64_t bytes() const { return storage_->bytes; }
  // It lies right behind the list, so it moves when runs are added.
  Bytes data() const;

  // As a message, and as the buffer that receives either form.
  Buffer list_alone() const { return first_bytes(data().data()); }
  Buffer list_and_data() const { return first_bytes(data().data() + bytes()); }
  Buffer room() const { return {reinterpret_cast<std::byte*>(storage_.get()), sizeof(Storage)}; }

 private:
  struct Storage {
    std::uint64_t count;
    std::uint64_t bytes;
    Runs runs[kMostRuns + kMostBytes / sizeof(Runs)];
  };

  Buffer first_bytes(const std::byte* end) const {
    return {room().base, static_cast<std::uint64_t>(end - room().base)};
  }

  // Only the pages that are used are ever touched.
  std::unique_ptr<Storage> storage_ = std::make_unique_for_overwrite<Storage>();
};

}  // namespace sluice::mpi
