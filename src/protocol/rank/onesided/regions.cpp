#include "protocol/rank/onesided/regions.h"

namespace sluice::onesided {

bool Regions::add(std::uint64_t start, std::uint64_t bytes) {
  if (bytes == 0) {
    empty_.insert(start);
    return true;
  }
  const std::uint64_t end = start + bytes;
  const auto next = starts_by_end_.upper_bound(start);
  if (end < start || (next != starts_by_end_.end() && next->second < end)) return false;
  starts_by_end_.emplace(end, start);
  return true;
}

bool Regions::remove(std::uint64_t start) {
  if (empty_.extract(start)) return true;
  const auto region = starts_by_end_.upper_bound(start);
  if (region == starts_by_end_.end() || region->second != start) return false;
  starts_by_end_.erase(region);
  return true;
}

// A range may go on from one region into the next.
bool Regions::contain(std::uint64_t start, std::uint64_t bytes) const {
  const std::uint64_t end = start + bytes;
  if (end < start) return false;
  for (auto region = starts_by_end_.upper_bound(start); start < end; ++region) {
    if (region == starts_by_end_.end() || region->second > start) return false;
    start = region->first;
  }
  return true;
}

bool Regions::contain(const Runs& runs) const {
  std::uint64_t span = 0;
  if (!__builtin_mul_overflow(runs.count - 1, runs.stride, &span) &&
      !__builtin_add_overflow(span, runs.bytes, &span) && contain(runs.start, span)) {
    return true;
  }
  // They go backwards, or the gaps between them are not all open.
  for (std::uint64_t index = 0; index < runs.count; ++index) {
    if (!contain(runs.start + index * runs.stride, runs.bytes)) return false;
  }
  return true;
}

}  // namespace sluice::onesided
