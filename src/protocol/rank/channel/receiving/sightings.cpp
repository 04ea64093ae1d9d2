#include "protocol/rank/channel/receiving/sightings.h"

#include <limits>

#include "base/check.h"

namespace sluice {

void Sightings::add(const Sighting& sighting) {
  const Entry entry{sighting, ++revision_, posted_for(sighting.envelope)};
  const bool is_new = entries_.emplace(entry.probed, entry).second;
  SLUICE_CHECK(is_new);
  by_message_.emplace(entry.envelope.source, entry.id, entry.probed);
}

std::optional<Sighting> Sightings::find(const Pattern& pattern) const {
  const Entry* const oldest = answers_to(pattern).front();
  return oldest && !has_rivals(*oldest) ? std::optional<Sighting>(*oldest) : std::nullopt;
}

bool Sightings::is_contested(const Pattern& pattern) const {
  const Entry* const oldest = answers_to(pattern).front();
  return oldest && has_rivals(*oldest);
}

std::optional<Sighting> Sightings::find_for_probe(const Pattern& pattern) {
  const auto [older, newer] = answers_to(pattern);
  if (older && !has_rivals(*older)) return *older;
  if (!newer || has_rivals(*newer)) return std::nullopt;
  erase(*older);
  return *newer;
}

void Sightings::supersede(const Pattern& probed) {
  for (const Entry* const entry : answers_to(probed)) {
    if (entry) erase(*entry);
  }
}

void Sightings::forget(const Envelope& gone) {
  for (const Entry* const entry : answers_to({kAnySource, gone.context, gone.tag})) {
    if (entry && entry->envelope.source == gone.source) erase(*entry);
  }
}

void Sightings::forget(RankId source, std::uint32_t id) {
  constexpr Pattern kLeast{.source = std::numeric_limits<RankId>::min()};
  while (true) {
    const auto next = by_message_.lower_bound({source, id, kLeast});
    if (next == by_message_.end()) return;
    const auto [next_source, next_id, probed] = *next;
    if (next_source != source || next_id != id) return;
    erase(entries_.at(probed));
  }
}

std::array<const Sightings::Entry*, 2> Sightings::answers_to(const Pattern& pattern) const {
  const auto answer_of = [&](Tag tag) {
    const auto found = entries_.find({kAnySource, pattern.context, tag});
    return found != entries_.end() && found->second.answers(pattern) ? &found->second : nullptr;
  };
  const Entry* const wide = answer_of(kAnyTag);
  const Entry* const narrow = pattern.tag == kAnyTag ? nullptr : answer_of(pattern.tag);
  if (!wide || (narrow && narrow->added_at < wide->added_at)) return {narrow, wide};
  return {wide, narrow};
}

bool Sightings::has_rivals(const Entry& entry) const {
  return posted_for(entry.envelope) != entry.posted_before;
}

std::int64_t Sightings::posted_for(const Envelope& envelope) const {
  std::int64_t count = 0;
  for (const RankId source : {envelope.source, kAnySource}) {
    for (const Tag tag : {envelope.tag, kAnyTag}) {
      const auto found = posted_.find({source, envelope.context, tag});
      if (found != posted_.end()) count += found->second;
    }
  }
  return count;
}

void Sightings::count_posted(const Pattern& pattern, int change) {
  const auto counted = posted_.try_emplace(pattern).first;
  counted->second += change;
  if (counted->second == 0) posted_.erase(counted);
}

void Sightings::erase(const Entry& entry) {
  ++revision_;
  const Pattern probed = entry.probed;
  by_message_.erase({entry.envelope.source, entry.id, probed});
  entries_.erase(probed);
  if (empty()) posted_.clear();
}

}  // namespace sluice
