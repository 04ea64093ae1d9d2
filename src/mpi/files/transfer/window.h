// An aggregator's copy of the range of a file that it reads or writes for all ranks in one round of
// a collective call.
#pragma once

#include <vector>

#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

class Window {
 public:
  // It keeps its memory from one call to the next.
  void reserve(std::size_t bytes);
  // Forgets what it held.
  void move_to(FileRange range);
  FileRange range() const { return range_; }

  void load(DiskFile& disk);
  // Returns how many of the batch's bytes the file has.
  std::size_t fill(const Batch& batch) const {
    return image_.copy_runs(batch.runs(), batch.data());
  }

  void put(const Batch& batch);
  // Writes the bytes that have been put. The batch is for gathering short runs.
  void store(DiskFile& disk, Batch& spare) const;

 private:
  void mark(std::size_t first, std::size_t end);
  std::size_t next_that_is(bool marked, std::size_t from) const;

  std::unique_ptr<std::byte[]> bytes_;
  std::size_t capacity_ = 0;
  FileRange range_;
  FileImage image_;
  std::vector<std::uint64_t> was_put_;  // a bit for each byte; empty until something is put
};

}  // namespace sluice::mpi
