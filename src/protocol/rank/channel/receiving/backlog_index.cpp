#include "protocol/rank/channel/receiving/backlog_index.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr RankId kLastRank = std::numeric_limits<RankId>::max();
constexpr TagKey kUnlisted = KeyRange{}.greatest;  // the program's lane has no such context

}  // namespace

BacklogIndex::BacklogIndex(const EndpointConfig& config)
    : own_limit_(config.search.listed_tags_per_sender),
      shared_limit_(config.search.listed_tags +
                    config.search.listed_tags_per_kib_of_pool * (config.pool.size() / kKiB)),
      most_in_a_packet_(config.max_payload / sizeof(TagCount)),
      credit_(shared_limit_) {}

BacklogIndex::Sender* BacklogIndex::find(const Channel& channel) {
  return channel.lane == Lane::kProgram ? &senders_.at(channel.peer) : nullptr;
}

void BacklogIndex::on_held(Channel& channel) {
  if (channel.lane != Lane::kProgram) return;
  senders_.emplace(channel.peer, Sender{&channel});
  least_.emplace(kUnlisted, channel.peer);
}

void BacklogIndex::on_reopened(const Channel& channel) {
  if (channel.lane != Lane::kProgram) return;
  void_listing(channel);
  senders_.erase(channel.peer);
  if (senders_.empty()) heap_.forget();
  least_.erase({kUnlisted, channel.peer});
}

bool BacklogIndex::has_room_for(const Sender& sender, std::size_t tags) {
  constexpr std::size_t kBytesPerTag = 80;
  const std::size_t before = sender.listing ? sender.listing->tags.size() : 0;
  return shared_ - shared_part(before) + shared_part(tags) <= shared_limit_ &&
         heap_.allows((holders_.size() - before + tags) * kBytesPerTag);
}

void BacklogIndex::replace(Sender& sender, std::optional<TagListing> listing) {
  const RankId rank = sender.channel->peer;
  if (sender.listing) {
    erase(sender, sender.listing->tags);
    greatest_.erase({sender.listing->range.greatest, rank});
  }
  least_.erase({sender.listing ? sender.listing->range.least : kUnlisted, rank});
  least_.emplace(listing ? listing->range.least : kUnlisted, rank);
  if (listing) {
    greatest_.emplace(listing->range.greatest, rank);
    for (const TagCount& each : listing->tags) holders_.emplace(each.key(), rank);
    shared_ += shared_part(listing->tags.size());
  }
  sender.listing = std::move(listing);
}

void BacklogIndex::erase(Sender& sender, std::span<const TagCount> tags) {
  std::vector<TagCount>& all = sender.listing->tags;
  for (const TagCount& each : tags) holders_.erase({each.key(), sender.channel->peer});
  shared_ -= shared_part(all.size()) - shared_part(all.size() - tags.size());
  const auto first = all.begin() + (tags.data() - all.data());
  all.erase(first, first + std::ssize(tags));
  if (all.size() + own_limit_ < all.capacity() / 2) all.shrink_to_fit();
}

void BacklogIndex::on_listing(const Channel& channel, TagListing listing) {
  Sender* const sender = find(channel);
  require_of_peer(sender, "listing of a collective's messages");
  credit_ -= std::min(credit_, listing.tags.size());
  if (has_room_for(*sender, listing.tags.size())) return replace(*sender, std::move(listing));
  SLUICE_MARK("index: no room for a listing");
}

void BacklogIndex::void_listing(const Channel& channel) {
  Sender* const sender = find(channel);
  if (sender && sender->listing) replace(*sender, std::nullopt);
}

void BacklogIndex::on_new_send(const Channel& channel, TagKey key) {
  Sender* const sender = find(channel);
  if (!sender || !sender->listing || !sender->listing->range.contains(key)) return;
  std::vector<TagCount>& tags = sender->listing->tags;
  const auto place = std::ranges::lower_bound(tags, key, {}, &TagCount::key);
  if (place != tags.end() && place->key() == key) {
    place->count = std::min(place->count + 1, TagListing::kMany);
    return;
  }
  if (!has_room_for(*sender, tags.size() + 1)) return void_listing(channel);
  SLUICE_MARK("index: a notice added a tag");
  shared_ += tags.size() >= own_limit_;
  tags.insert(place, {key.first, key.second, 1});
  holders_.emplace(key, channel.peer);
}

void BacklogIndex::on_gone(const Channel& channel, TagKey key) {
  Sender* const sender = holders_.empty() ? nullptr : find(channel);
  if (!sender || !sender->listing) return;
  std::vector<TagCount>& tags = sender->listing->tags;
  const auto place = std::ranges::lower_bound(tags, key, {}, &TagCount::key);
  if (place == tags.end() || place->key() != key || place->count == TagListing::kMany) return;
  if (--place->count == 0) erase(*sender, {&*place, 1});
}

void BacklogIndex::on_no_match(const Channel& channel, const Pattern& pattern) {
  Sender* const sender = find(channel);
  if (sender && sender->listing) erase(*sender, within(*sender->listing, KeyRange::of(pattern)));
}

std::uint16_t BacklogIndex::tags_to_ask_for(const Channel& channel, const Pattern& pattern) const {
  if (channel.lane != Lane::kProgram) return 0;
  const TagListing* const listing = listing_of(channel);
  if (listing && listing->range.contains({pattern.context, pattern.tag})) return 0;
  const std::size_t held_now = listing ? shared_part(listing->tags.size()) : 0;
  const std::size_t fair_share =
      own_limit_ + std::min(shared_limit_ / senders_.size(), shared_limit_ - shared_ + held_now);
  // For a receive from any source, a listing spares queries to all the other senders too.
  const std::size_t free_of_charge = pattern.source == kAnySource ? own_limit_ : kCreditPerReceive;
  return static_cast<std::uint16_t>(
      std::min({fair_share, std::max(credit_, free_of_charge), most_in_a_packet_}));
}

const TagListing* BacklogIndex::listing_of(const Channel& channel) const {
  if (channel.lane != Lane::kProgram || greatest_.empty()) return nullptr;
  const std::optional<TagListing>& listing = senders_.at(channel.peer).listing;
  return listing ? &*listing : nullptr;
}

std::span<const TagCount> BacklogIndex::within(const TagListing& listing, const KeyRange& range) {
  return {std::ranges::lower_bound(listing.tags, range.least, {}, &TagCount::key),
          std::ranges::upper_bound(listing.tags, range.greatest, {}, &TagCount::key)};
}

bool BacklogIndex::rules_out(const TagListing* listing, const Pattern& pattern) {
  const KeyRange admitted = KeyRange::of(pattern);
  return listing && listing->range.contains(admitted) && within(*listing, admitted).empty();
}

bool BacklogIndex::visit_holders(const Pattern& pattern, RankId first, Visit visit) const {
  const auto [least, greatest] = KeyRange::of(pattern);
  const auto visit_all = [&](Entry from, Entry last) {
    auto each = holders_.lower_bound(from);
    for (; each != holders_.end() && *each <= last; ++each) {
      if (!visit(*senders_.at(each->second).channel)) return false;
    }
    return true;
  };
  return visit_all({least, first}, {greatest, kLastRank}) &&
         (first == 0 || visit_all({least, 0}, {least, first - 1}));
}

bool BacklogIndex::visit_unlisted(const Pattern& pattern, Visit visit) const {
  const auto [least, greatest] = KeyRange::of(pattern);
  const auto visit_sender = [&](const Entry& each) {
    return visit(*senders_.at(each.second).channel);
  };
  return std::all_of(least_.upper_bound({least, kLastRank}), least_.end(), visit_sender) &&
         std::all_of(greatest_.begin(), greatest_.lower_bound({greatest, 0}), visit_sender);
}

const Channel* BacklogIndex::sole_holder(const Pattern& pattern) const {
  const Channel* holder = nullptr;
  const auto is_first = [&](Channel& each) { return !std::exchange(holder, &each); };
  return visit_holders(pattern, 0, is_first) ? holder : nullptr;
}

Channel& BacklogIndex::next_from(RankId first) const {
  const auto next = senders_.lower_bound(first);
  return *(next == senders_.end() ? senders_.begin() : next)->second.channel;
}

}  // namespace sluice
