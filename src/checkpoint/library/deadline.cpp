#include "checkpoint/library/deadline.h"

#include "base/quantity.h"
#include "checkpoint/library/settings.h"
#include "os/clock.h"

extern "C" [[gnu::weak, gnu::visibility("default")]] std::int64_t MPII_Get_init_time();

namespace sluice::checkpoint {
namespace {

// Under another launcher the limit counts from MPI_Init. Another MPI library has none.
Time limit_under_another_launcher() {
  const std::optional<Duration> limit = parse_duration(variable("SLUICE_TIME_LIMIT"));
  const Time began{Duration(MPII_Get_init_time ? MPII_Get_init_time() : 0)};
  return limit && began != Time{} ? began + *limit : kNever;
}

}  // namespace

Deadline::Deadline(const Team& team, const Desk* desk) {
  if (team.rank() != 0) return;
  desk_ = desk;
  if (!desk) without_desk_ = limit_under_another_launcher();
  slurms_.emplace();
}

std::array<Deadline::Limit, Deadline::kLimits> Deadline::limits() const {
  std::array<Limit, kLimits> all{};
  if (const Time own = desk_ ? desk_->deadline.load() : without_desk_; own != kNever)
    all[0] = {own - Time{}, os::now() - Time{}};
  if (const auto end = slurms_ ? slurms_->moment() : std::nullopt)
    all[1] = {end->time_since_epoch(), std::chrono::system_clock::now().time_since_epoch()};
  return all;
}

bool Deadline::is_near(Duration lead) const {
  const auto is_just_ahead = [lead](const Limit& limit) {
    return limit.is_within(lead) && !limit.is_within({});
  };
  return wants_commit(lead) || std::ranges::any_of(limits(), is_just_ahead);
}

bool Deadline::wants_commit(Duration lead) const {
  const std::array all = limits();
  for (std::size_t i = 0; i < kLimits; ++i) {
    if (all[i].is_within(lead) && all[i].at != answered_[i]) return true;
  }
  return false;
}

void Deadline::note_commit(Duration lead) {
  const std::array all = limits();
  for (std::size_t i = 0; i < kLimits; ++i) {
    if (all[i].is_within(lead)) answered_[i] = all[i].at;
  }
}

void Deadline::stop_watching() {
  if (slurms_) slurms_->stop_asking();
}

}  // namespace sluice::checkpoint
