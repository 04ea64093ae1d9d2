// The held messages that probes from any source have reported.
//
// A receive with such a probe's arguments must get that message. The pool gives that by its order
// of arrival, but backlogs have no order among themselves, and a grant may bring another sender's
// message at any time. So the receive is told which sender to name.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/common/envelope.h"

namespace sluice {

struct Sighting {
  Pattern probed;
  Envelope envelope;
  std::uint32_t id = 0;      // while it is in the backlog
  std::uint32_t rivals = 0;  // posted receives that may yet take it

  bool answers(const Pattern& pattern) const {
    return pattern.source == kAnySource && probed.covers(pattern) && pattern.fits(envelope);
  }
};

// Each one's message is its sender's earliest unmatched one with that tag.
class Sightings {
 public:
  Sightings() { sightings_.reserve(kMost); }

  void add(const Sighting& sighting) {
    ++revision_;
    if (sightings_.size() == kMost) sightings_.erase(sightings_.begin());
    sightings_.push_back(sighting);
  }

  // One whose message is its sender's earliest for this pattern, if that names no sender. Of
  // several, only the oldest counts, since that is what a probe has reported.
  std::optional<Sighting> find(const Pattern& pattern) const {
    const Sighting* const oldest = oldest_for(pattern);
    return oldest && oldest->rivals == 0 ? std::optional(*oldest) : std::nullopt;
  }
  // Whether find() has no answer only because posted receives have yet to get their messages.
  bool is_contested(const Pattern& pattern) const {
    const Sighting* const oldest = oldest_for(pattern);
    return oldest && oldest->rivals > 0;
  }
  // A probe does not wait for those. It takes a later one, which supersedes them.
  std::optional<Sighting> find_for_probe(const Pattern& pattern) {
    if (pattern.source != kAnySource) return std::nullopt;
    const auto answers = [&](const Sighting& each) { return each.answers(pattern); };
    const auto found = std::ranges::find_if(
        sightings_, [&](const Sighting& each) { return each.rivals == 0 && answers(each); });
    if (found == sightings_.end()) return std::nullopt;
    const Sighting answer = *found;
    ++revision_;
    sightings_.erase(std::remove_if(sightings_.begin(), found, answers), found);
    return answer;
  }

  // For a receive that is not aimed at one.
  void on_posted(const Pattern& pattern) {
    for (Sighting& each : sightings_) each.rivals += pattern.fits(each.envelope);
  }
  void on_unposted(const Pattern& pattern) {
    ++revision_;
    for (Sighting& each : sightings_) each.rivals -= pattern.fits(each.envelope);
  }
  // A probe has got another answer while these had rivals.
  void supersede(const Pattern& probed) {
    ++revision_;
    std::erase_if(sightings_, [&](const Sighting& each) { return each.answers(probed); });
  }
  // A sender's earliest message with its tag has been matched, or has left the pool.
  void forget(const Envelope& gone) {
    ++revision_;
    const Pattern same{gone.source, gone.context, gone.tag};
    std::erase_if(sightings_, [&](const Sighting& each) { return same.fits(each.envelope); });
  }
  void forget(RankId source, std::uint32_t id) {
    ++revision_;
    std::erase_if(sightings_, [&](const Sighting& each) {
      return each.envelope.source == source && each.id == id;
    });
  }
  bool empty() const { return sightings_.empty(); }
  // It changes whenever a pattern may have ceased to be contested.
  std::uint64_t revision() const { return revision_; }

 private:
  static constexpr std::size_t kMost = 1024;

  const Sighting* oldest_for(const Pattern& pattern) const {
    if (pattern.source != kAnySource) return nullptr;
    const auto found = std::ranges::find_if(
        sightings_, [&](const Sighting& each) { return each.answers(pattern); });
    return found == sightings_.end() ? nullptr : &*found;
  }

  std::vector<Sighting> sightings_;  // oldest first
  std::uint64_t revision_ = 0;
};

}  // namespace sluice
