#include "protocol/channel/receiving/leads.h"

#include <limits>

namespace sluice {
namespace {

constexpr TagKey kLeast{0, std::numeric_limits<Tag>::min()};
constexpr TagKey kGreatest{std::numeric_limits<ContextId>::max(), std::numeric_limits<Tag>::max()};

}  // namespace

bool Leads::add(const Channel& channel, TagKey key) {
  if (leads_.size() >= limit_) return false;
  leads_.emplace(channel.peer, channel.lane, key);
  return true;
}

std::optional<TagKey> Leads::next_after(const Channel& channel, TagKey key) const {
  const auto end = leads_.upper_bound({channel.peer, channel.lane, kGreatest});
  auto next = leads_.upper_bound({channel.peer, channel.lane, key});
  if (next == end) next = leads_.lower_bound({channel.peer, channel.lane, kLeast});
  if (next == end) return std::nullopt;
  return std::get<TagKey>(*next);
}

bool Leads::drop(const Channel& channel, const Pattern& pattern) {
  const bool any = pattern.tag == kAnyTag;
  return drop_between(channel, {pattern.context, any ? kLeast.second : pattern.tag},
                      {pattern.context, any ? kGreatest.second : pattern.tag});
}

void Leads::drop_all(const Channel& channel) { drop_between(channel, kLeast, kGreatest); }

bool Leads::drop_between(const Channel& channel, TagKey least, TagKey greatest) {
  const std::size_t before = leads_.size();
  leads_.erase(leads_.lower_bound({channel.peer, channel.lane, least}),
               leads_.upper_bound({channel.peer, channel.lane, greatest}));
  return leads_.size() < before;
}

}  // namespace sluice
