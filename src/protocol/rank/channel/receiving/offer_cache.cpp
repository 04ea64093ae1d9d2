#include "protocol/rank/channel/receiving/offer_cache.h"

#include "base/mark.h"

namespace sluice {
namespace {

TagKey key_of(const Offer& offer) { return {offer.queried.context, offer.queried.tag}; }

}  // namespace

void OfferCache::add_first(Channel& channel, const Offer& offer, std::optional<ConstBytes> data) {
  const Entry* const first = first_of(channel.peer, key_of(offer));
  if (first && first->offer.id == offer.id && (first->data || !data)) return;
  continues_run(channel, offer, true);
  append(channel, offer, data);
}

bool OfferCache::continues_run(Channel& channel, const Offer& offer, bool is_first) {
  bool& is_broken = channel.in.search->run_is_broken_;
  if (!is_first) return !is_broken;
  if (const auto run = runs_.find({channel.peer, key_of(offer)}); run != runs_.end()) drop(run);
  is_broken = false;
  return true;
}

void OfferCache::append(Channel& channel, const Offer& offer, std::optional<ConstBytes> data) {
  if (!heap_.allows(used_bytes_ + cost_of(data ? data->size() : 0))) {
    limit_bytes_ = std::min(limit_bytes_, used_bytes_);
    channel.in.search->run_is_broken_ = true;
    if (data) counters_.bytes_resent += data->size();
    return;
  }
  const auto [run, is_new] = runs_.try_emplace({channel.peer, key_of(offer)}, Run{&channel});
  Entries& entries = run->second.entries;
  Entry& entry = entries.emplace_back(Entry{offer, {}});
  if (data) entry.data.emplace(data->begin(), data->end());
  if (is_new) {
    run->second.age = ++last_number_;
    by_age_.emplace(last_number_, run->first);
  }
  if (can_serve(entry)) serving_.try_emplace({key_of(offer), run->second.age}, channel.peer);
  by_message_.emplace(std::pair(channel.peer, offer.id), Place{run, std::prev(entries.end())});
  used_bytes_ += cost_of(data ? data->size() : 0);
  make_room();
}

void OfferCache::make_room() {
  while (used_bytes_ > limit_bytes_ && !runs_.empty()) {
    SLUICE_MARK("offers: a run gave way");
    drop_oldest();
  }
}

const OfferCache::Entry* OfferCache::first_of(RankId source, TagKey key) const {
  const auto run = runs_.find({source, key});
  return run == runs_.end() ? nullptr : &run->second.entries.front();
}

const OfferCache::Entry* OfferCache::earliest_for(const Pattern& pattern) const {
  if (runs_.empty()) return nullptr;
  const TagKey key{pattern.context, pattern.tag};
  if (pattern.source == kAnySource) {
    const auto oldest = serving_.lower_bound({key, 0});
    const bool is_there = oldest != serving_.end() && oldest->first.first == key;
    return is_there ? first_of(oldest->second, key) : nullptr;
  }
  const Entry* const exact = first_of(pattern.source, key);
  if (exact && can_serve(*exact)) return exact;
  const Entry* const of_any_tag = first_of(pattern.source, {pattern.context, kAnyTag});
  return of_any_tag && pattern.fits(of_any_tag->offer.envelope) ? of_any_tag : exact;
}

bool OfferCache::has_any_from(RankId source) const {
  const auto run = runs_.lower_bound({source, KeyRange{}.least});
  return run != runs_.end() && run->first.first == source;
}

bool OfferCache::has_run(const Channel& channel, TagKey key) const {
  return first_of(channel.peer, key) != nullptr;
}

bool OfferCache::can_serve(const Channel& channel, TagKey key) const {
  const Entry* const first = first_of(channel.peer, key);
  return first && can_serve(*first);
}

// A message is in at most two runs, that of its tag and that of any.
const OfferCache::Entry* OfferCache::find(RankId source, std::uint32_t id) const {
  const Entry* found = nullptr;
  for (auto [each, end] = by_message_.equal_range({source, id}); each != end; ++each) {
    if (!found || !found->data) found = &*each->second.entry;
  }
  return found;
}

const Offer* OfferCache::oldest() const {
  return runs_.empty() ? nullptr : &runs_.at(by_age_.begin()->second).entries.front().offer;
}

void OfferCache::erase(Place place, bool data_was_used) {
  const std::size_t bytes = place.entry->data ? place.entry->data->size() : 0;
  if (!data_was_used) counters_.bytes_resent += bytes;
  const auto& [key, run] = *place.run;
  auto each = by_message_.lower_bound({key.first, place.entry->offer.id});
  while (&*each->second.entry != &*place.entry) ++each;
  by_message_.erase(each);
  used_bytes_ -= cost_of(bytes);
  place.run->second.entries.erase(place.entry);
  if (!run.entries.empty()) return;
  serving_.erase({key.second, run.age});
  by_age_.erase(run.age);
  runs_.erase(place.run);
}

void OfferCache::drop(Runs::iterator run) {
  run->second.channel->in.search->run_is_broken_ = true;
  Entries& entries = run->second.entries;
  for (std::size_t left = entries.size(); left > 0; --left) erase({run, entries.begin()}, false);
}

void OfferCache::forget(RankId source, std::uint32_t id, bool data_was_used) {
  for (auto each = by_message_.find({source, id}); each != by_message_.end();
       each = by_message_.find({source, id})) {
    erase(each->second, data_was_used);
  }
}

void OfferCache::forget(const Channel& channel) {
  auto run = runs_.lower_bound({channel.peer, KeyRange{}.least});
  while (run != runs_.end() && run->first.first == channel.peer) {
    const auto each = run++;
    if (each->second.channel == &channel) drop(each);
  }
}

std::uint64_t OfferCache::set_aside(ConstBytes data) {
  set_aside_.try_emplace(++last_number_, data.begin(), data.end());
  set_aside_bytes_ += cost_of(data.size());
  used_bytes_ += cost_of(data.size());
  return last_number_;
}

std::vector<std::byte> OfferCache::take_back(std::uint64_t number) {
  std::vector<std::byte> data = std::move(set_aside_.extract(number).mapped());
  set_aside_bytes_ -= cost_of(data.size());
  used_bytes_ -= cost_of(data.size());
  return data;
}

}  // namespace sluice
