#include "protocol/channel/receiving/watches.h"

#include <limits>

#include "base/mark.h"

namespace sluice {

bool Watches::watch(const Pattern& pattern, Patience patience) {
  const auto [entry, is_new] = wants_.try_emplace(pattern);
  if (is_new) {
    entry->second.pattern = pattern;
    matcher_.post(entry->second);
  }
  if (patience == Patience::kWait) {
    // A thread that sleeps would not renew its pattern, so that has no seat to lose.
    want_seats_.release(pattern);
  } else if (is_new) {
    if (const std::optional<Pattern> evicted = want_seats_.admit(pattern)) remove_want(*evicted);
  }
  return is_new;
}

void Watches::remove(const Pattern& pattern) {
  if (!wants_.empty()) remove_want(pattern);
  if (!answers_.empty()) remove_answer(pattern);
}

void Watches::clear() {
  while (!wants_.empty()) remove_want(wants_.begin()->first);
  while (!answers_.empty()) remove_answer(answers_.begin()->first);
}

void Watches::resolve(Pattern pattern, const Answer& answer) {
  if (!answers_.try_emplace(pattern, answer).second) return;
  remove_want(pattern);
  by_message_.emplace(answer.envelope.source, answer.id, pattern);
  if (const std::optional<Pattern> evicted = answer_seats_.admit(pattern)) {
    SLUICE_MARK("probe: an answer lost its seat");
    remove_answer(*evicted);
  }
}

const Answer* Watches::answer_for(const Pattern& pattern) const {
  const auto found = answers_.find(pattern);
  return found == answers_.end() ? nullptr : &found->second;
}

void Watches::forget(RankId source, std::uint32_t id) {
  constexpr Pattern kLeast{.source = std::numeric_limits<RankId>::min()};
  while (true) {
    const auto next = by_message_.lower_bound({source, id, kLeast});
    if (next == by_message_.end()) return;
    const auto [next_source, next_id, pattern] = *next;
    if (next_source != source || next_id != id) return;
    remove_answer(pattern);
  }
}

void Watches::remove_want(Pattern pattern) {
  const auto found = wants_.find(pattern);
  if (found == wants_.end()) return;
  matcher_.unpost(found->second);
  wants_.erase(found);
  want_seats_.release(pattern);
}

void Watches::remove_answer(Pattern pattern) {
  const auto found = answers_.find(pattern);
  if (found == answers_.end()) return;
  by_message_.erase({found->second.envelope.source, found->second.id, pattern});
  answers_.erase(found);
  answer_seats_.release(pattern);
}

}  // namespace sluice
