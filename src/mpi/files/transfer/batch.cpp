#include "mpi/files/transfer/batch.h"

#include <algorithm>

#include "base/check.h"

namespace sluice::mpi {

std::size_t FileImage::copy_runs(RunCursor runs, Bytes out) const {
  std::size_t copied = 0;
  for (; copied < out.size(); ++runs) {
    const FileRange run = *runs;
    SLUICE_CHECK(run.start >= start && run.bytes() <= out.size() - copied);
    const ConstBytes rest = bytes.subspan(std::min(run.start - start, bytes.size()));
    const std::size_t present = std::min(run.bytes(), rest.size());
    std::copy_n(rest.data(), present, &out[copied]);
    copied += present;
    if (present < run.bytes()) break;
  }
  return copied;
}

bool Batch::add(const Runs& runs) {
  Runs* const last = storage_->count > 0 ? &storage_->runs[storage_->count - 1] : nullptr;
  if (last && last->count == 1 && runs.count == 1 && last->start + last->bytes == runs.start) {
    last->bytes += runs.bytes;
  } else if (storage_->count < kMostRuns) {
    storage_->runs[storage_->count++] = runs;
  } else {
    return false;
  }
  storage_->bytes += runs.bytes * runs.count;
  return true;
}

Bytes Batch::data() const {
  SLUICE_CHECK(storage_->count <= kMostRuns && bytes() <= kMostBytes);
  return {reinterpret_cast<std::byte*>(storage_->runs + storage_->count), bytes()};
}

}  // namespace sluice::mpi
