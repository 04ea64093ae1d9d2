#include "protocol/rank/channel/receiving/pending_probes.h"

#include <limits>

#include "base/mark.h"

namespace sluice {

bool PendingProbes::add(const Pattern& pattern, WaitMode wait_mode) {
  const auto [entry, is_new] = entries_.try_emplace(pattern);
  if (is_new) {
    entry->second.pattern = pattern;
    matcher_.post(entry->second);
  }
  if (wait_mode == WaitMode::kWait) {
    // A thread that sleeps would not renew its pattern, so that must never be evicted.
    pattern_cache_.release(pattern);
  } else if (is_new) {
    if (const std::optional<Pattern> evicted = pattern_cache_.admit(pattern))
      remove_entry(*evicted);
  }
  return is_new;
}

void PendingProbes::remove(const Pattern& pattern) {
  if (!entries_.empty()) remove_entry(pattern);
  if (!offers_.empty()) remove_offer(pattern);
}

void PendingProbes::clear() {
  while (!entries_.empty()) remove_entry(entries_.begin()->first);
  while (!offers_.empty()) remove_offer(offers_.begin()->first);
}

void PendingProbes::resolve(Pattern pattern, const Offer& offer) {
  if (!offers_.try_emplace(pattern, offer).second) return;
  remove_entry(pattern);
  by_message_.emplace(offer.envelope.source, offer.id, pattern);
  if (const std::optional<Pattern> evicted = offer_cache_.admit(pattern)) {
    SLUICE_MARK("probe: an offer was evicted");
    remove_offer(*evicted);
  }
}

const Offer* PendingProbes::offer_for(const Pattern& pattern) const {
  const auto found = offers_.find(pattern);
  return found == offers_.end() ? nullptr : &found->second;
}

void PendingProbes::forget(RankId source, std::uint32_t id) {
  constexpr Pattern kLeast{.source = std::numeric_limits<RankId>::min()};
  while (true) {
    const auto next = by_message_.lower_bound({source, id, kLeast});
    if (next == by_message_.end()) return;
    const auto [next_source, next_id, pattern] = *next;
    if (next_source != source || next_id != id) return;
    remove_offer(pattern);
  }
}

void PendingProbes::remove_entry(Pattern pattern) {
  const auto found = entries_.find(pattern);
  if (found == entries_.end()) return;
  matcher_.unpost(found->second);
  entries_.erase(found);
  pattern_cache_.release(pattern);
}

void PendingProbes::remove_offer(Pattern pattern) {
  const auto found = offers_.find(pattern);
  if (found == offers_.end()) return;
  by_message_.erase({found->second.envelope.source, found->second.id, pattern});
  offers_.erase(found);
  offer_cache_.release(pattern);
}

}  // namespace sluice
