#include "protocol/job/calls.h"

#include "protocol/job/regrouping.h"

namespace sluice {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(250);  // between waves, and after an error

}  // namespace

Calls::Calls(KeeperId self, std::int32_t spares, Port& port)
    : port_(port), doors_(std::min(self, spares + 1)) {}

void Calls::on_answer(KeeperId door, KeeperId reaches, Time now) {
  doors_.at(door).reaches = reaches;
  doors_[door].stirred_at = now;
}

void Calls::on_closed(KeeperId door, Time now) { doors_.at(door) = {.not_before = now + kPause}; }

void Calls::dial(KeeperId door, Time now) {
  if (doors_.at(door).is_called || now < doors_[door].not_before) return;
  doors_[door] = {.is_called = true, .stirred_at = now};
  if (!port_.dial(door)) on_closed(door, now);
}

void Calls::hang_up(KeeperId door) {
  if (doors_[door].is_called) port_.hang_up(door);
  doors_[door] = {};
}

void Calls::advance(bool is_job_running, Time now) {
  const Duration patience = (is_job_running ? 3 : 1) * Regrouping::kFresh;
  const auto count = static_cast<KeeperId>(doors_.size());
  std::optional<KeeperId> lowest;
  for (KeeperId door = 0; door < count; ++door) {
    if (doors_[door].is_called && (lowest || now - doors_[door].stirred_at >= patience))
      hang_up(door);
    if (doors_[door].reaches) lowest = door;
  }
  if (lowest) {
    breadth_ = 1;
    return dial(*doors_[*lowest].reaches, now);
  }
  if (now < next_wave_) return;
  // Most often just one door is lost, and every keeper would call at all the others for nothing.
  for (KeeperId door = 0; door < std::min(breadth_, count); ++door) dial(door, now);
  breadth_ = std::min(2 * breadth_, std::max(count, 1));
  next_wave_ = now + kPause;
}

}  // namespace sluice
