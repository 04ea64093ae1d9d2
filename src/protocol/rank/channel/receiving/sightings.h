// The held messages that probes from any source have reported.
//
// A receive with such a probe's arguments must get that message. The pool gives that by its order
// of arrival, but backlogs have no order among themselves, and a grant may bring another sender's
// message at any time. So the receive is told which sender to name.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "protocol/common/envelope.h"

namespace sluice {

struct Sighting {
  Pattern probed;
  Envelope envelope;
  std::uint32_t id = 0;  // while it is in the backlog

  bool answers(const Pattern& pattern) const {
    return pattern.source == kAnySource && probed.covers(pattern) && pattern.fits(envelope);
  }
};

// Each one's message is its sender's earliest unmatched one with that tag. It is kept until that
// message is matched or cancelled, and there is at most one for each pattern. So only two can
// answer a receive: that of its tag, and that of any tag.
//
// A sighting's *rivals* are the posted receives that may yet take its message.
class Sightings {
 public:
  // It has no rival yet, and has superseded the last one with its pattern.
  void add(const Sighting& sighting);

  // One whose message is its sender's earliest for this pattern, if that names no sender. Of
  // several, only the oldest counts, since that is what a probe has reported.
  std::optional<Sighting> find(const Pattern& pattern) const;
  // Whether find() has no answer only because posted receives have yet to get their messages.
  bool is_contested(const Pattern& pattern) const;
  // A probe does not wait for those. It takes a later one, which supersedes them.
  std::optional<Sighting> find_for_probe(const Pattern& pattern);

  // For a receive that is not aimed at one.
  void on_posted(const Pattern& pattern) {
    if (!empty()) count_posted(pattern, 1);
  }
  void on_unposted(const Pattern& pattern) {
    ++revision_;
    if (!empty()) count_posted(pattern, -1);
  }
  // A probe has got another answer while these had rivals.
  void supersede(const Pattern& probed);
  // A sender's earliest message with its tag has been matched, or has left the pool.
  void forget(const Envelope& gone);
  void forget(RankId source, std::uint32_t id);
  bool empty() const { return entries_.empty(); }
  // It changes whenever a pattern may have ceased to be contested.
  std::uint64_t revision() const { return revision_; }

 private:
  struct Entry : Sighting {
    std::uint64_t added_at = 0;      // a revision
    std::int64_t posted_before = 0;  // what posted_for() gave then
  };

  // The older first, and null for those that are missing.
  std::array<const Entry*, 2> answers_to(const Pattern& pattern) const;
  bool has_rivals(const Entry& entry) const;
  std::int64_t posted_for(const Envelope& envelope) const;
  void count_posted(const Pattern& pattern, int change);
  void erase(const Entry& entry);

  std::map<Pattern, Entry> entries_;
  std::set<std::tuple<RankId, std::uint32_t, Pattern>> by_message_;
  // How the number of posted receives has changed since there was no sighting. Counting them in
  // each sighting would make a receive of any tag visit all.
  std::map<Pattern, std::int64_t> posted_;
  std::uint64_t revision_ = 0;
};

}  // namespace sluice
