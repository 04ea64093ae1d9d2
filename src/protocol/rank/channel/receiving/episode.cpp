#include "protocol/rank/channel/receiving/episode.h"

#include "base/mark.h"

namespace sluice {
namespace {

// Longer than the gaps in a sustained flood, and shorter than a timestep.
constexpr Duration kLinger = std::chrono::milliseconds(20);

}  // namespace

void Episode::on_held(Channel& channel, bool out_of_slots) {
  SLUICE_CHECK(channel.in.hold.is_held());
  if (held_.empty()) {
    const Time now = port_.now();
    if (now - changed_at_ > kLinger) overflowed_ = false;
    changed_at_ = now;
  }
  held_.push_back(channel);
  if (!out_of_slots) return;
  if (std::exchange(overflowed_, true)) {
    SLUICE_MARK("episode: a further rejection raised no alert");
    return;
  }
  ++counters_.overflow_episodes;
  if (scope_ != RecoveryScope::kLocal && !std::exchange(awaiting_recovery_, true)) {
    port_.raise_alert(port_.now());
  }
}

void Episode::on_reopened(Channel& channel) {
  SLUICE_CHECK(!channel.in.hold.is_held());
  held_.erase(channel);
  if (!held_.empty()) return;
  const Time now = port_.now();
  counters_.held_ns += (now - changed_at_).count();
  changed_at_ = now;
}

std::uint64_t Episode::backlog_slots() const {
  std::uint64_t slots = 0;
  for (const Channel* channel = held_.front(); channel; channel = HeldChannels::next(*channel)) {
    slots += channel->in.hold.backlog().slots;
  }
  return slots;
}

bool Episode::backlogs_seem_emptied() const {
  for (const Channel* channel = held_.front(); channel; channel = HeldChannels::next(*channel)) {
    if (!channel->in.hold.seems_emptied()) return false;
  }
  return true;
}

}  // namespace sluice
