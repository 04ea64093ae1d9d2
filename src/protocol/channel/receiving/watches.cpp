#include "protocol/channel/receiving/watches.h"

#include <limits>

namespace sluice {

void Watches::add(const Pattern& pattern) {
  if (watches_.size() >= limit_) {
    // Evicting the oldest would starve a program that polls one pattern too many in a cycle.
    eviction_state_ = eviction_state_ * 1664525 + 1013904223;
    const auto victim = static_cast<std::ptrdiff_t>((eviction_state_ >> 8) % watches_.size());
    remove(Pattern(std::next(watches_.begin(), victim)->first));
  }
  Want& want = watches_[pattern].want;
  want.pattern = pattern;
  matcher_.post(want);
}

void Watches::remove(const Pattern& pattern) {
  const auto found = watches_.find(pattern);
  if (found == watches_.end()) return;
  if (const std::optional<Answer>& answer = found->second.answer) {
    by_message_.erase({answer->envelope.source, answer->id, pattern});
  } else {
    matcher_.unpost(found->second.want);
  }
  watches_.erase(found);
}

void Watches::clear() {
  while (!watches_.empty()) remove(Pattern(watches_.begin()->first));
}

void Watches::resolve(Want& want, const Answer& answer) {
  matcher_.unpost(want);
  watches_.at(want.pattern).answer = answer;
  by_message_.emplace(answer.envelope.source, answer.id, want.pattern);
}

const Answer* Watches::answer_for(const Pattern& pattern) const {
  const auto found = watches_.find(pattern);
  return found != watches_.end() && found->second.answer ? &*found->second.answer : nullptr;
}

void Watches::forget(RankId source, std::uint32_t id) {
  constexpr Pattern kLeast{.source = std::numeric_limits<RankId>::min()};
  while (true) {
    const auto next = by_message_.lower_bound({source, id, kLeast});
    if (next == by_message_.end()) return;
    const auto [next_source, next_id, pattern] = *next;
    if (next_source != source || next_id != id) return;
    remove(pattern);
  }
}

}  // namespace sluice
