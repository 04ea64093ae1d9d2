#include "protocol/rank/channel/receiving/read_ahead.h"

#include "base/mark.h"

namespace sluice {
namespace {

// Guessing goes on while at least one receive in so many needs the search.
constexpr std::size_t kReceivesPerNeed = 16;
constexpr std::size_t kMostNeed = 1024;
// Enough to hide a round trip of some milliseconds.
constexpr std::size_t kMostMessagesAhead = 1024;
constexpr std::size_t kMostBytesAhead = 4 * kMiB;
constexpr unsigned kOddsOfAJump = 8;
constexpr std::size_t kMostWished = 16 * kMostMessagesAhead;

TagKey key_of(const Pattern& pattern) { return {pattern.context, pattern.tag}; }

}  // namespace

ReadAhead::ReadAhead(const EndpointConfig& config, Channels& channels, Matcher& matcher,
                     const BacklogIndex& index, OfferCache& offers, ToExamine& to_examine)
    : ranks_(config.ranks),
      most_in_a_packet_(config.max_payload / sizeof(TagCount)),
      need_to_guess_(config.search.searches_until_guessing * (kReceivesPerNeed - 1)),
      channels_(channels),
      matcher_(matcher),
      index_(index),
      offers_(offers),
      to_examine_(to_examine) {}

void ReadAhead::count_need() {
  need_ = std::min(need_ + kReceivesPerNeed, kMostNeed);
  needs_counted_below_ = matcher_.next_number();
}

void ReadAhead::on_query(const PostedEntry& entry) {
  if (entry.number >= needs_counted_below_) count_need();
}

std::size_t ReadAhead::widest_window() const {
  const std::size_t bytes = std::min(offers_.limit_bytes() / 2, kMostBytesAhead);
  return std::clamp<std::size_t>(bytes / unit_bytes(), 1, kMostMessagesAhead);
}

bool ReadAhead::exists(const Pattern& pattern) {
  if (pattern.source >= ranks_ || lane_of(pattern.context) != Lane::kProgram) return false;
  if (pattern.source == kAnySource) {
    if (!index_.visit_holders(pattern, 0, [](Channel&) { return false; })) return true;
  } else if (const Channel& channel = channels_.get(pattern.source, Lane::kProgram);
             channel.in.hold.is_held()) {
    if (!BacklogIndex::rules_out(index_.listing_of(channel), pattern)) return true;
  }
  return matcher_.has_unexpected(pattern);
}

void ReadAhead::on_receive(const Pattern& pattern, Outcome search, bool grants_are_stuck) {
  const bool had_to_wait = search == Outcome::kHadToWait;
  if (search == Outcome::kHadOffer || (had_to_wait && grants_are_stuck)) count_need();
  if (need_ == 0) return;
  --need_;
  const Forecast::Outcome outcome = forecast_.on_receive(pattern);
  const bool is_surprise = outcome == Forecast::Outcome::kSurprise;
  window_ = is_surprise ? window_ / 2 : std::min(window_ + 4, widest_window());
  const std::size_t window = is_guessing() ? window_ : 0;
  const std::size_t messages_each = std::clamp<std::size_t>(window, 1, forecast_.usual_visit());
  if (outcome != Forecast::Outcome::kSameVisit)
    ordered_for_visit_ = is_surprise ? 1 : messages_each;

  // Wishes go out in batches, which cost the senders fewer wake-ups.
  std::size_t first_visit = forecast_.ahead().size();
  if (2 * first_visit * messages_each <= window || first_visit == 0) {
    forecast_.extend(std::max<std::size_t>(window / messages_each, 1),
                     [&](const Pattern& next) { return exists(next); });
  }
  if (!is_guessing()) return;
  // A sender may leave wishes unanswered, and offers may have been dropped.
  if (had_to_wait && 2 * wished_ <= window) {
    first_visit = 0;
    ordered_for_visit_ = 0;
  }
  order_this_visit(pattern, window);
  if (window > 0) order_ahead(first_visit, messages_each);
  if (had_to_wait && is_surprise) fill_free_room(pattern);

  // While offers serve every receive from any source, no query would find the other senders.
  if (pattern.source != kAnySource || had_to_wait) return;
  Channel& other = index_.next_from(next_to_list_);
  // Not in step with a program that receives several tags in turn.
  next_to_list_ = other.peer + static_cast<RankId>(lots_() % kOddsOfAJump != 0);
  if (index_.tags_to_ask_for(other, pattern) > 0) wish(other, key_of(pattern), 1);
}

// A visit that is longer than all before it is taken to be half over.
void ReadAhead::order_this_visit(const Pattern& pattern, std::size_t window) {
  const std::size_t so_far = forecast_.this_visit();
  const std::size_t usual = forecast_.usual_visit();
  const std::size_t rest = std::min(window, so_far > usual ? so_far : usual - so_far);
  if (ordered_for_visit_ >= so_far + (rest + 1) / 2) return;
  order(pattern, so_far + rest - std::max(ordered_for_visit_, so_far - 1));
  ordered_for_visit_ = so_far + rest;
}

void ReadAhead::order_ahead(std::size_t first_visit, std::size_t messages_each) {
  const std::deque<Pattern>& ahead = forecast_.ahead();
  std::map<Pattern, std::size_t> messages;
  for (std::size_t visit = first_visit; visit < ahead.size(); ++visit) {
    messages[ahead[visit]] += messages_each;
  }
  for (const auto& [pattern, count] : messages) order(pattern, count);
}

void ReadAhead::order(const Pattern& pattern, std::size_t messages) {
  if (pattern.source >= ranks_ || lane_of(pattern.context) != Lane::kProgram) return;
  if (matcher_.has_unexpected(pattern) && --messages == 0) return;
  if (pattern.source == kAnySource) return order_from_any(pattern, messages);
  Channel& channel = channels_.get(pattern.source, Lane::kProgram);
  if (channel.in.hold.is_held()) wish(channel, key_of(pattern), messages);
}

// The senders take turns. Now and then the turn jumps, or it could fall in step with a program that
// receives several tags in turn.
void ReadAhead::order_from_any(const Pattern& pattern, std::size_t messages) {
  if (lots_() % kOddsOfAJump == 0) next_holder_ = static_cast<RankId>(lots_() % ranks_);
  const TagKey key = key_of(pattern);
  std::vector<Channel*> chosen;
  std::size_t looks = 2 * messages + kReceivesPerNeed;
  const auto consider = [&](Channel& each) {
    if (!is_wished(each, key) && !offers_.can_serve(each, key) &&
        !BacklogIndex::rules_out(index_.listing_of(each), pattern)) {
      chosen.push_back(&each);
    }
    next_holder_ = each.peer + 1;
    return chosen.size() < messages && --looks > 0;
  };
  if (pattern.tag == kAnyTag) {
    for (std::size_t left = index_.senders(); left > 0; --left) {
      if (!consider(index_.next_from(next_holder_))) break;
    }
  } else {
    index_.visit_holders(pattern, next_holder_, consider);
  }
  for (Channel* each : chosen) wish(*each, key, messages / chosen.size());
}

bool ReadAhead::is_wished(const Channel& channel, TagKey key) const {
  const SearchState* const state = channel.in.search.get();
  return state && (state->wishes_.contains(key) || state->wishes_in_query_.contains(key));
}

// False if there is nothing to gain.
bool ReadAhead::wish(Channel& channel, TagKey key, std::size_t messages) {
  if (wished_ >= kMostWished || offers_.can_serve(channel, key) ||
      BacklogIndex::rules_out(index_.listing_of(channel), {kAnySource, key.first, key.second})) {
    return false;
  }
  SearchState& state = channel.in.search_state();
  if (state.wishes_in_query_.contains(key)) return false;
  std::uint32_t& count = state.wishes_[key];
  if (count >= messages) return false;
  wished_ += messages - std::exchange(count, static_cast<std::uint32_t>(messages));
  to_examine_.include(channel);
  return true;
}

// No order can be foreseen. But all that is here spares a round trip, whenever it is received.
void ReadAhead::fill_free_room(const Pattern& pattern) {
  constexpr std::size_t kFewestLooks = 16;
  constexpr std::size_t kMostLooks = 4096;
  const std::optional<Forecast::Bounds> bounds = forecast_.bounds();
  if (!bounds) return;
  const auto is_within = [&](RankId source) {
    return bounds->least_source <= source && source <= bounds->greatest_source;
  };
  const std::size_t visit = std::min(forecast_.usual_visit(), widest_window());
  const auto has_room = [&] {
    return (wished_ + visit) * unit_bytes() + offers_.limit_bytes() / 8 <= offers_.free_bytes();
  };
  if (const Offer* oldest = offers_.oldest(); oldest && !has_room()) {
    if (!is_within(oldest->envelope.source) || !bounds->keys.contains(key_of(oldest->queried))) {
      offers_.drop_oldest();
    }
  }

  const std::size_t allowed = std::clamp(looks_per_fill_, kFewestLooks, kMostLooks);
  std::size_t looks = 0;
  std::size_t found = 0;
  auto& [rank, key] = next_to_fill_;
  for (std::size_t left = index_.senders(); left > 0 && looks < allowed && has_room(); --left) {
    Channel& channel = index_.next_from(is_within(rank) ? rank : bounds->least_source);
    if (std::exchange(rank, channel.peer) != channel.peer) key = KeyRange{}.least;
    ++looks;
    const TagListing* const listing = index_.listing_of(channel);
    if (!is_within(rank)) {
      break;
    } else if (!listing || pattern.tag == kAnyTag) {
      found += wish(channel, key_of(pattern), visit);
    } else {
      const KeyRange rest{std::clamp(key, bounds->keys.least, bounds->keys.greatest),
                          bounds->keys.greatest};
      for (const TagCount& each : BacklogIndex::within(*listing, rest)) {
        key = each.key();
        if (++looks > allowed || !has_room()) break;
        found += wish(channel, key, visit);
      }
      if (looks > allowed || !has_room()) break;
    }
    ++rank;
    key = KeyRange{}.least;
  }
  if (found > 0) SLUICE_MARK("read-ahead: filled free room");
  looks_per_fill_ = found > 0 ? 2 * allowed : allowed / 2;
}

// An entry for any source is wished for only once, from a sender that has listed its tag.
void ReadAhead::wish_for_posted(Channel& channel, PostedEntry& entry) {
  constexpr std::size_t kMostInVain = 64;
  constexpr std::size_t kMostUnlisted = 16;
  if (channel.lane != Lane::kProgram || !entry.hook.next) return;
  const TagListing* const listing = index_.listing_of(channel);
  std::map<TagKey, std::size_t> messages;
  const auto has_another_for = [&](const PostedEntry& each) {
    const Pattern& pattern = each.pattern;
    if (pattern.source != kAnySource) return !BacklogIndex::rules_out(listing, pattern);
    if (!listing || (each.has_wish && &each != &entry)) return false;
    const std::span<const TagCount> tags = BacklogIndex::within(*listing, KeyRange::of(pattern));
    const auto wished = messages.find(key_of(pattern));
    return !tags.empty() && (wished == messages.end() || tags[0].count == TagListing::kMany ||
                             wished->second < tags[0].count + tags.size() - 1);
  };
  // Without a listing, all may be in vain. This query brings one.
  std::size_t left = listing ? widest_window() : kMostUnlisted;
  std::size_t in_vain = 0;
  for (PostedEntry* each = &entry; each && left > 0 && in_vain < kMostInVain;
       each = PostedQueue::next(*each)) {
    // What comes for a probe has to be kept.
    const bool has_place = each->receive || wished_ < widest_window();
    in_vain = has_place && has_another_for(*each) ? 0 : in_vain + 1;
    if (in_vain > 0) continue;
    each->has_wish = true;
    ++messages[key_of(each->pattern)];
    --left;
  }
  for (const auto& [key, count] : messages) wish(channel, key, count);
}

std::optional<Query> ReadAhead::take_wishes(Channel& channel, std::optional<Query> query) {
  SearchState& state = channel.in.search_state();
  SLUICE_CHECK(state.wishes_in_query_.empty());
  const TagListing* const listing = state.wishes_.empty() ? nullptr : index_.listing_of(channel);
  while (!state.wishes_.empty() && state.wishes_in_query_.size() < most_in_a_packet_) {
    auto wish = state.wishes_.extract(state.wishes_.begin());
    const auto [context, tag] = wish.key();
    const std::uint32_t count = wish.mapped();
    const Pattern pattern{channel.peer, context, tag};
    // A grant or another query may have brought it meanwhile.
    if (offers_.can_serve(channel, wish.key()) || BacklogIndex::rules_out(listing, pattern) ||
        (count == 1 && matcher_.has_unexpected(pattern))) {
      wished_ -= count;
      continue;
    }
    state.wishes_in_query_.insert(std::move(wish));
    if (!query) query = Query{pattern, true};
    query->is_ahead = true;
    const bool is_queried = key_of(query->pattern) == key_of(pattern);
    if (is_queried && count == 1 && query->with_data) continue;
    // The first preview brings the data. But a receive from any source must be sure to get that.
    if (is_queried && query->pattern.source != kAnySource) query->with_data = false;
    query->wishes.push_back({context, tag, count});
    query->preview_bytes = static_cast<std::uint32_t>(widest_window() * unit_bytes());
  }
  return query;
}

void ReadAhead::on_query_ended(Channel& channel, bool was_answered) {
  if (!channel.in.search) return;
  SearchState& state = *channel.in.search;
  if (!was_answered) state.wishes_.merge(state.wishes_in_query_);
  for (const auto& [key, count] : std::exchange(state.wishes_in_query_, {})) wished_ -= count;
}

void ReadAhead::on_reopened(Channel& channel) {
  if (!channel.in.search) return;
  on_query_ended(channel, false);
  for (const auto& [key, count] : std::exchange(channel.in.search->wishes_, {})) wished_ -= count;
}

}  // namespace sluice
