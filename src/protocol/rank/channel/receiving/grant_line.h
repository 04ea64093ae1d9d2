// The held channels that wait for a grant, and which of them comes next.
#pragma once

#include <map>

#include "protocol/rank/channel/channels.h"
#include "protocol/rank/channel/receiving/habits.h"

namespace sluice {

// A grant fetches messages ahead of the program. If they are not the ones that it wants next, they
// keep the pool full, and each receive then costs a query's round trip. So the line follows the
// program's habits, and has the channels take turns only while it knows of none.
//
// Only Grants calls it, which decides how many slots the chosen channel gets.
class GrantLine {
 public:
  enum class Reason : std::uint8_t {
    kTurn,        // nothing is known to be wanted soon
    kWantedSoon,  // so its slots will soon be free again
    kPassedOver,  // for the sake of fairness, since others have been preferred
  };
  struct Choice {
    Channel* channel = nullptr;
    Reason reason = Reason::kTurn;
    // Limits for the grant, as in Grant.
    std::uint64_t most_messages = 0;
    Tag only_tag = kAnyTag;
  };

  bool empty() const { return waiting_.empty(); }
  std::size_t size() const { return waiting_.size(); }
  bool has_collective_lane() const {
    return !empty() && waiting_.rbegin()->first.first == Lane::kCollective;
  }
  // Also when the backlog of a channel in the line has changed.
  void add(Channel& channel);
  // It need not be in the line.
  void remove(Channel& channel);

  void on_receive_started(const Pattern& pattern);
  // What the program did before an overflow, such as swapping halos, says nothing of what follows.
  void forget_habits() { habits_ = {}; }

  // The line must not be empty. It chooses nobody only if the slots are better kept for those
  // channels whose grants are still running.
  std::optional<Choice> choose(bool grants_are_running);
  // The choice has been granted, and leaves the line.
  void take(const Choice& choice);

 private:
  using Turn = std::pair<Lane, RankId>;
  using TagTurn = std::pair<TagKey, Turn>;
  struct Waiter {
    Channel* channel;
    TagKey oldest;
  };

  bool follows_the_walk() const { return habits_.walks_senders() && !turn_is_owed_; }
  std::optional<Choice> ahead_of_the_walk();
  std::optional<Choice> with_tag(TagKey tag);
  Channel* next_without_tag(TagKey tag) const;

  ReceiveHabits habits_;
  std::map<Turn, Waiter> waiting_;
  std::map<TagTurn, Channel*> by_oldest_tag_;  // the same channels
  // Those that may have too few messages in the pool for the program's next visit.
  std::map<Turn, Channel*> maybe_short_;
  Turn last_turn_{};
  // The program would have taken any sender's message, so the next grant goes by turn. Without
  // this, following a program that names the sender it has just found would starve all the others.
  bool turn_is_owed_ = false;
  TagTurn last_passed_over_{};
  bool passed_over_had_turn_ = false;
};

}  // namespace sluice
