// What one rank is still owed, by count alone. It decides which patterns are safe to wait for.
#pragma once

#include <map>

#include "protocol/common/envelope.h"

namespace sluice::sim {

inline Pattern exactly(const Envelope& envelope) {
  return {envelope.source, envelope.context, envelope.tag};
}

class Inbound {
 public:
  // A message that is sure to be sent whatever this rank does next.
  void expect(const Envelope& envelope) { ++owed_[exactly(envelope)]; }
  // A wildcard may catch a message before it is expected, so a count can be negative.
  void on_received(const Envelope& envelope) { --owed_[exactly(envelope)]; }

  void on_posted(const Pattern& pattern) { pending_.push_back(pattern); }
  void on_ended(const Pattern& pattern) { pending_.erase(std::ranges::find(pending_, pattern)); }

  int owed(const Envelope& envelope) const {
    const auto found = owed_.find(exactly(envelope));
    return found == owed_.end() ? 0 : found->second;
  }

  // Earlier receives go first, and take one message each. One must be left over.
  bool is_sure_to_match(const Pattern& pattern) const {
    int spare = 0;
    for (const auto& [key, count] : owed_) {
      if (count > 0 && overlap(pattern, key)) spare += count;
    }
    for (const Pattern& earlier : pending_) spare -= overlap(pattern, earlier);
    return spare > 0;
  }

 private:
  static bool overlap(const Pattern& a, const Pattern& b) {
    return (a.covers(b) || b.covers(a)) &&
           (a.source == b.source || a.source == kAnySource || b.source == kAnySource);
  }

  std::map<Pattern, int> owed_;
  std::vector<Pattern> pending_;
};

}  // namespace sluice::sim
