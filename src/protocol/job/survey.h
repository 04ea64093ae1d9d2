// Finds the machines that answer their launcher, but which the other machines cannot reach, as
// after the loss of a card or of a rack's switch. See journal/one-controller.md.
//
// An agent's verdict names one machine, and often comes from the side that is cut off. So before a
// restart each keeper knocks at the link ports of a few others. Those that are not connected with
// the largest side by answered knocks all give up their seats at once.
#pragma once

#include <optional>
#include <vector>

#include "protocol/job/roster.h"

namespace sluice {

class Survey {
 public:
  static constexpr Duration kTimeToKnock = std::chrono::milliseconds(2500);  // two tries of TCP's

  struct Candidates {
    const Outcome& failure;               // of the last attempt
    const std::vector<KeeperId>& roster;  // likewise
    const std::vector<bool>& is_available;
    const std::vector<Loss>& losses;
    std::optional<NodeId> suspect;
  };
  struct Seats {
    std::vector<KeeperId> roster;
    std::vector<bool> is_fit;       // by keeper: it could have had a seat
    bool is_blame_refuted = false;  // the failure was laid to a machine that is sound
  };

  // As next_roster(), but also nothing while answers are awaited. It may begin a round.
  std::optional<Seats> seat(const Candidates& candidates, Time now);

  // It changes when the keepers must knock anew, and is 0 if they need not.
  std::int64_t round() const { return round_; }
  // In a job of one machine it has no targets, and its answer shows only that it hears us.
  bool asks(KeeperId keeper) const { return round_ != 0 && knockers_.at(keeper).is_asked; }
  std::vector<KeeperId> targets_of(KeeperId keeper) const;
  void on_knocked(KeeperId keeper, std::int64_t round, const std::vector<KeeperId>& missed);

 private:
  struct Knocker {
    bool is_asked = false;
    std::vector<KeeperId> targets;
    std::optional<std::vector<KeeperId>> missed;
  };

  void begin_round(const Candidates& candidates, Time now);
  bool has_missed(KeeperId keeper, KeeperId target) const;
  std::vector<bool> find_cut_off() const;

  std::vector<Knocker> knockers_;  // by keeper
  std::int64_t round_ = 0;
  Time round_began_{};
  Time first_round_began_ = kNever;
};

}  // namespace sluice
