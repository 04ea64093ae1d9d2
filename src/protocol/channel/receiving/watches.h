// The patterns that a program is probing for while channels are held. Each is searched for like a
// receive that takes nothing, and keeps its own answer, so that polling many in turn loses none.
#pragma once

#include <map>
#include <set>

#include "protocol/channel/receiving/matcher.h"

namespace sluice {

class Watches {
 public:
  Watches(Matcher& matcher, std::int32_t ranks) : matcher_(matcher), limit_(256 + 2 * ranks) {}

  bool contains(const Pattern& pattern) const { return watches_.contains(pattern); }
  void add(const Pattern& pattern);
  void remove(const Pattern& pattern);
  void clear();

  void resolve(Want& want, const Answer& answer);
  const Answer* answer_for(const Pattern& pattern) const;
  // The message has left its sender's backlog.
  void forget(RankId source, std::uint32_t id);

 private:
  struct Watch {
    Want want;
    std::optional<Answer> answer;
  };

  Matcher& matcher_;
  std::size_t limit_;
  std::map<Pattern, Watch> watches_;
  std::set<std::tuple<RankId, std::uint32_t, Pattern>> by_message_;
  std::uint32_t eviction_state_ = 1;
};

}  // namespace sluice
