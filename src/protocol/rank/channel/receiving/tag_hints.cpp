#include "protocol/rank/channel/receiving/tag_hints.h"

#include <limits>

namespace sluice {
namespace {

constexpr TagKey kLeast{0, std::numeric_limits<Tag>::min()};
constexpr TagKey kGreatest{std::numeric_limits<ContextId>::max(), std::numeric_limits<Tag>::max()};

}  // namespace

bool TagHints::add(const Channel& channel, TagKey key) {
  if (hints_.size() >= limit_) return false;
  hints_.emplace(channel.peer, channel.lane, key);
  return true;
}

std::optional<TagKey> TagHints::next_after(const Channel& channel, TagKey key) const {
  const auto end = hints_.upper_bound({channel.peer, channel.lane, kGreatest});
  auto next = hints_.upper_bound({channel.peer, channel.lane, key});
  if (next == end) next = hints_.lower_bound({channel.peer, channel.lane, kLeast});
  if (next == end) return std::nullopt;
  return std::get<TagKey>(*next);
}

bool TagHints::drop(const Channel& channel, const Pattern& pattern) {
  const bool any = pattern.tag == kAnyTag;
  return drop_between(channel, {pattern.context, any ? kLeast.second : pattern.tag},
                      {pattern.context, any ? kGreatest.second : pattern.tag});
}

void TagHints::drop_all(const Channel& channel) { drop_between(channel, kLeast, kGreatest); }

bool TagHints::drop_between(const Channel& channel, TagKey least, TagKey greatest) {
  const std::size_t before = hints_.size();
  hints_.erase(hints_.lower_bound({channel.peer, channel.lane, least}),
               hints_.upper_bound({channel.peer, channel.lane, greatest}));
  return hints_.size() < before;
}

}  // namespace sluice
