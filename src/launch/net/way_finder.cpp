#include "launch/net/way_finder.h"

#include "protocol/job/lease.h"

namespace sluice::launch {
namespace {

constexpr Duration kTimeToAnswer = std::chrono::milliseconds(400);
constexpr Duration kSilence = kPulseInterval + kTimeToAnswer;

}  // namespace

Time WayFinder::deadline(Time heard_at) const {
  if (ways_.size() < 2) return kNever;
  if (!knocks_.empty()) {
    Time earliest = knocked_at_ + kTimeToAnswer;
    for (const Knock& knock : knocks_) earliest = std::min(earliest, knock.next_look());
    return earliest;
  }
  return std::max(heard_at + kSilence, knocked_at_ + kPulseInterval);
}

bool WayFinder::advance(Time heard_at, Time now) {
  for (Knock& knock : knocks_) knock.answer();
  if (now < (knocks_.empty() ? deadline(heard_at) : knocked_at_ + kTimeToAnswer)) return false;
  if (knocks_.empty()) {
    knocked_at_ = now;
    for (const OwnCards::Way& each : ways_) knocks_.emplace_back(Ways{each});
    return false;
  }
  std::vector<Knock> knocks = std::exchange(knocks_, {});
  if (heard_at >= knocked_at_) return false;
  const auto open = std::ranges::find_if(
      knocks, [](Knock& knock) { return knock.answer() == Knock::Answer::kOpen; });
  if (open == knocks.begin() || open == knocks.end()) return false;
  std::swap(ways_.front(), ways_[open - knocks.begin()]);
  return true;
}

}  // namespace sluice::launch
