// The patterns that a program is probing for while channels are held. Each is searched for like a
// receive that takes nothing, until it has an answer. Answers have seats of their own, so that
// polling any number of other patterns in vain loses none.
#pragma once

#include <map>
#include <set>

#include "protocol/channel/receiving/matcher.h"
#include "protocol/channel/receiving/seats.h"

namespace sluice {

class Watches {
 public:
  Watches(Matcher& matcher, const SearchLimits& limits, std::int32_t ranks)
      : matcher_(matcher), want_seats_(limits, ranks), answer_seats_(limits, ranks) {}

  // For a pattern that has no answer. True if it was not being searched for.
  bool watch(const Pattern& pattern, Patience patience);
  void remove(const Pattern& pattern);
  void clear();

  // The pattern may have lost its seat since it was asked for. Its first answer stands.
  void resolve(Pattern pattern, const Answer& answer);
  const Answer* answer_for(const Pattern& pattern) const;
  // The message has left its sender's backlog.
  void forget(RankId source, std::uint32_t id);

 private:
  void remove_want(Pattern pattern);
  void remove_answer(Pattern pattern);

  Matcher& matcher_;
  std::map<Pattern, Want> wants_;
  std::map<Pattern, Answer> answers_;
  std::set<std::tuple<RankId, std::uint32_t, Pattern>> by_message_;
  Seats want_seats_;
  Seats answer_seats_;
};

}  // namespace sluice
