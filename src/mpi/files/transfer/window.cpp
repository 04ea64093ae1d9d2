#include "mpi/files/transfer/window.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace sluice::mpi {
namespace {

constexpr std::size_t kWordBits = 64;
constexpr std::uint64_t kAllBits = UINT64_MAX;

std::size_t words_for(std::size_t bits) { return (bits + kWordBits - 1) / kWordBits; }

}  // namespace

void Window::reserve(std::size_t bytes) {
  if (bytes <= capacity_) return;
  was_put_.reserve(words_for(bytes));
  bytes_ = std::make_unique_for_overwrite<std::byte[]>(bytes);
  capacity_ = bytes;
}

void Window::move_to(FileRange range) {
  SLUICE_CHECK(range.bytes() <= capacity_);
  range_ = range;
  image_ = {range.start};
  was_put_.clear();
}

void Window::load(DiskFile& disk) {
  image_.bytes = {bytes_.get(), disk.read(range_.start, {bytes_.get(), range_.bytes()})};
}

void Window::put(const Batch& batch) {
  was_put_.resize(words_for(range_.bytes()));
  ConstBytes data = batch.data();
  for (RunCursor runs = batch.runs(); runs; ++runs) {
    const FileRange run = *runs;
    SLUICE_CHECK(range_.start <= run.start && run.end <= range_.end && run.bytes() <= data.size());
    std::copy_n(data.data(), run.bytes(), &bytes_[run.start - range_.start]);
    mark(run.start - range_.start, run.end - range_.start);
    data = data.subspan(run.bytes());
  }
}

void Window::mark(std::size_t first, std::size_t end) {
  const std::size_t first_word = first / kWordBits;
  const std::size_t last_word = (end - 1) / kWordBits;
  const std::uint64_t from_first = kAllBits << first % kWordBits;
  const std::uint64_t up_to_last = kAllBits >> (kWordBits - 1 - (end - 1) % kWordBits);
  if (first_word == last_word) {
    was_put_[first_word] |= from_first & up_to_last;
    return;
  }
  was_put_[first_word] |= from_first;
  std::fill(&was_put_[first_word + 1], &was_put_[last_word], kAllBits);
  was_put_[last_word] |= up_to_last;
}

// The window's length if there is none.
std::size_t Window::next_that_is(bool marked, std::size_t from) const {
  std::uint64_t wanted = kAllBits << from % kWordBits;
  for (std::size_t word = from / kWordBits; word < was_put_.size(); ++word, wanted = kAllBits) {
    const std::uint64_t found = (marked ? was_put_[word] : ~was_put_[word]) & wanted;
    if (found != 0) return word * kWordBits + std::countr_zero(found);
  }
  return range_.bytes();
}

void Window::store(DiskFile& disk, Batch& spare) const {
  const auto write_spare = [&] {
    FileImage{range_.start, {bytes_.get(), range_.bytes()}}.copy_runs(spare.runs(), spare.data());
    disk.write(spare.runs(), spare.data());
    spare.clear();
  };
  spare.clear();
  for (std::size_t first = next_that_is(true, 0); first < range_.bytes();) {
    const std::size_t end = next_that_is(false, first);
    const Runs run{range_.start + first, end - first, 1, 0};
    if (run.bytes > Batch::kMostBytes) {
      disk.write(run.start, {&bytes_[first], run.bytes});
    } else if (spare.bytes() + run.bytes > Batch::kMostBytes || !spare.add(run)) {
      write_spare();
      spare.add(run);
    }
    first = next_that_is(true, end);
  }
  write_spare();
}

}  // namespace sluice::mpi
