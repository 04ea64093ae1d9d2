#include "protocol/channel/receiving/fetches.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::size_t kMostAtOnce = 64;

}  // namespace

// Receives with the same pattern can use each other's data, so they are counted together.
bool Fetches::has_room_for(const Want& receive) const {
  if (running_.size() == kMostAtOnce) return false;
  const auto alike =
      static_cast<std::size_t>(std::ranges::count_if(running_, [&](const Fetch& fetch) {
        return fetch.channel->in.ask.pattern == receive.pattern;
      }));
  std::size_t allowed = 0;
  const Want* want = &receive;
  for (std::size_t looked = 0; want && looked < kMostAtOnce && allowed <= alike; ++looked) {
    if (want->receive && want->pattern == receive.pattern) allowed += per_receive_;
    want = WantList::next(*want);
  }
  return alike < allowed;
}

void Fetches::on_ended(const Channel& channel) {
  const auto is_this = [&](const Fetch& fetch) { return fetch.channel == &channel; };
  if (std::erase_if(running_, is_this) > 0) per_receive_ = 1;
}

void Fetches::advance(Time now) {
  const auto is_overdue = [&](const Fetch& fetch) { return now >= fetch.started + kReplyPatience; };
  if (std::erase_if(running_, is_overdue) == 0) return;
  SLUICE_MARK("search: a fetch was overdue");
  per_receive_ = std::min(2 * per_receive_, kMostAtOnce);
}

Time Fetches::deadline() const {
  return running_.empty() ? kNever : running_.front().started + kReplyPatience;
}

}  // namespace sluice
