#include "protocol/rank/channel/receiving/data_queries.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::size_t kMostAtOnce = 64;

}  // namespace

// Receives with the same pattern can use each other's data, so they are counted together.
bool DataQueries::has_room_for(const PostedEntry& receive) const {
  if (running_.size() == kMostAtOnce) return false;
  const auto alike = static_cast<std::size_t>(std::ranges::count_if(
      running_, [&](const Running& running) { return running.pattern == receive.pattern; }));
  std::size_t allowed = 0;
  const PostedEntry* entry = &receive;
  for (std::size_t looked = 0; entry && looked < kMostAtOnce && allowed <= alike; ++looked) {
    if (entry->pattern == receive.pattern) allowed += per_receive_;
    entry = PostedQueue::next(*entry);
  }
  return alike < allowed;
}

void DataQueries::on_ended(const Channel& channel) {
  const auto is_this = [&](const Running& running) { return running.channel == &channel; };
  if (std::erase_if(running_, is_this) > 0) per_receive_ = 1;
}

void DataQueries::advance(Time now) {
  const auto is_overdue = [&](const Running& running) {
    return now >= running.started + kReplyTimeout;
  };
  if (std::erase_if(running_, is_overdue) == 0) return;
  SLUICE_MARK("search: a data query was overdue");
  per_receive_ = std::min(2 * per_receive_, kMostAtOnce);
}

Time DataQueries::deadline() const {
  return running_.empty() ? kNever : running_.front().started + kReplyTimeout;
}

}  // namespace sluice
