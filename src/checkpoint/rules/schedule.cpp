#include "checkpoint/rules/schedule.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace sluice::checkpoint {
namespace {

using namespace std::chrono_literals;

// Eight losses in 30 hours, on 512 machines. A smaller job is not assumed to do better, since its
// machines may be of a worse kind: with checkpoints of 1 s that caution costs at most 0.6%.
constexpr Duration kTimeBetweenLosses = 30 * 60min / 8;
constexpr double kMachinesOfThatJob = 512;
// So the first checkpoint, which measures the cost, comes after 5 s.
constexpr Duration kLeastCost = 1ms;

constexpr Duration kVoteEvery = 50ms;
// If the steps suddenly become slow, no rank can call a vote before this count is up.
constexpr int kLongestStride = 64;
// Beside such a step a vote costs nothing, and a result that is a step late could miss the grace.
constexpr Duration kSlowStep = 500ms;

}  // namespace

Duration best_interval(Duration cost, NodeId machines) {
  const double between_losses =
      in_seconds(kTimeBetweenLosses) / std::max(1.0, machines / kMachinesOfThatJob);
  const std::chrono::duration<double> interval(
      std::sqrt(2 * in_seconds(std::max(cost, kLeastCost)) * between_losses));
  return std::chrono::duration_cast<Duration>(interval);
}

Duration lead_before_deadline(Duration cost, std::optional<Duration> cost_of_sharing,
                              Duration step) {
  return 2 * (cost + cost_of_sharing.value_or(10 * cost) + std::max(step, kVoteEvery)) + 500ms;
}

bool Mistakes::note(Time now, std::uint64_t checkpoints) {
  // So a short interval gives a late collector as long to catch up as the first default ones do.
  constexpr Duration kLeastTime = 10s;
  if (count_++ == 0) since_ = now;
  return count_ >= 3 + 2 * static_cast<int>(std::bit_width(checkpoints)) &&
         now - since_ >= kLeastTime;
}

Duration VotingPace::begin_vote(Time now) {
  const Duration step = (now - since_) / calls_;
  resume(now);
  return step;
}

void VotingPace::on_result(Duration step) {
  step_ = step;
  const std::int64_t wanted = kVoteEvery / std::max(step, Duration(1));
  stride_ = std::clamp<std::int64_t>(wanted, 1, std::min(2 * stride_, kLongestStride));
}

void VotingPace::resume(Time now) {
  calls_ = 0;
  since_ = now;
}

bool VotingPace::waits_for_result() const { return !step_ || *step_ >= kSlowStep; }

}  // namespace sluice::checkpoint
