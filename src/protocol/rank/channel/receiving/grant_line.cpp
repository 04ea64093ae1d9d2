#include "protocol/rank/channel/receiving/grant_line.h"

#include "base/mark.h"

namespace sluice {
namespace {

// The entry that follows the key, going round.
template <class Map>
auto next_after(Map& map, const typename Map::key_type& key) {
  const auto next = map.upper_bound(key);
  return next == map.end() ? map.begin() : next;
}

// The entry that a walk through the senders is at, or will come to first.
template <class Map>
auto nearest_ahead(Map& map, const ReceiveHabits& habits) {
  if (habits.ascends()) return next_after(map, {Lane::kProgram, habits.source() - 1});
  const auto after = map.upper_bound({Lane::kProgram, habits.source()});
  return std::prev(after == map.begin() ? map.end() : after);
}

}  // namespace

void GrantLine::add(Channel& channel) {
  remove(channel);
  const Turn turn{channel.lane, channel.peer};
  const TagKey oldest = channel.in.hold.backlog().oldest_tag;
  waiting_.emplace(turn, Waiter{&channel, oldest});
  by_oldest_tag_.emplace(TagTurn{oldest, turn}, &channel);
  maybe_short_.emplace(turn, &channel);
}

void GrantLine::remove(Channel& channel) {
  const Turn turn{channel.lane, channel.peer};
  const auto waiter = waiting_.extract(turn);
  if (!waiter) return;
  by_oldest_tag_.erase({waiter.mapped().oldest, turn});
  maybe_short_.erase(turn);
}

void GrantLine::on_receive_started(const Pattern& pattern) {
  const RankId previous = habits_.source();
  habits_.on_receive(pattern);
  if (pattern.source == kAnySource) {
    turn_is_owed_ = true;
    return;
  }
  for (const RankId source : {previous, pattern.source}) {
    const auto waiter = waiting_.find({Lane::kProgram, source});
    if (waiter != waiting_.end()) maybe_short_.try_emplace(waiter->first, waiter->second.channel);
  }
}

std::optional<GrantLine::Choice> GrantLine::choose(bool grants_are_running) {
  if (follows_the_walk()) {
    if (const auto choice = ahead_of_the_walk(); choice || grants_are_running) return choice;
    return Choice{nearest_ahead(waiting_, habits_)->second.channel};
  }
  if (const std::optional<TagKey> tag = habits_.steady_tag()) {
    if (const auto choice = with_tag(*tag); choice || grants_are_running) return choice;
  }
  return Choice{next_after(waiting_, last_turn_)->second.channel};
}

void GrantLine::take(const Choice& choice) {
  Channel& channel = *choice.channel;
  const Turn turn{channel.lane, channel.peer};
  passed_over_had_turn_ = choice.reason == Reason::kPassedOver;
  if (passed_over_had_turn_) {
    SLUICE_MARK("grant: to a sender that was passed over for its tag");
    last_passed_over_ = {channel.in.hold.backlog().oldest_tag, turn};
  } else if (!follows_the_walk()) {
    if (habits_.walks_senders()) SLUICE_MARK("grant: by turn, owed since a wildcard");
    last_turn_ = turn;
    turn_is_owed_ = false;
  }
  remove(channel);
}

// Each sender is asked for just what the next visit will take, so that the slots reach far ahead.
std::optional<GrantLine::Choice> GrantLine::ahead_of_the_walk() {
  while (!maybe_short_.empty()) {
    const auto nearest = nearest_ahead(maybe_short_, habits_);
    Channel& channel = *nearest->second;
    if (channel.lane == Lane::kCollective) return Choice{&channel, Reason::kWantedSoon};
    const std::uint64_t wanted =
        channel.peer == habits_.source() ? habits_.rest_of_this_visit() : habits_.visit();
    const std::uint64_t stock = channel.in.queues.stock();
    if (stock < wanted) return Choice{&channel, Reason::kWantedSoon, wanted - stock};
    maybe_short_.erase(nearest);
  }
  return std::nullopt;
}

// The senders whose oldest message has the tag take turns. Another sender may have that tag further
// back, and must not starve. So after each round, one of those may send its oldest message too.
std::optional<GrantLine::Choice> GrantLine::with_tag(TagKey tag) {
  const auto has_tag = [&](auto entry) {
    return entry != by_oldest_tag_.end() && entry->first.first == tag;
  };
  auto next = by_oldest_tag_.upper_bound({tag, last_turn_});
  if (!has_tag(next)) {
    next = by_oldest_tag_.lower_bound({tag, {}});
    if (!has_tag(next)) return std::nullopt;
    Channel* other = passed_over_had_turn_ ? nullptr : next_without_tag(tag);
    if (other) return Choice{other, Reason::kPassedOver, 1};
  }
  const Reason reason = next_without_tag(tag) ? Reason::kWantedSoon : Reason::kTurn;
  return Choice{.channel = next->second, .reason = reason, .only_tag = tag.second};
}

Channel* GrantLine::next_without_tag(TagKey tag) const {
  constexpr Turn kLastTurn{Lane::kCollective, std::numeric_limits<RankId>::max()};
  auto next = next_after(by_oldest_tag_, last_passed_over_);
  if (next->first.first == tag) next = next_after(by_oldest_tag_, {tag, kLastTurn});
  return next->first.first == tag ? nullptr : next->second;
}

}  // namespace sluice
