// The hosts' disks, and ranks that commit and restore by the shipped rules of checkpoint/rules.
//
// Each step does one stage of a restore or a commit, so a fault can strike between any two. The
// disks outlive a launch, and so a requeued job finds them.
#pragma once

#include <map>
#include <set>

#include "checkpoint/rules/choice.h"
#include "checkpoint/rules/placement.h"
#include "protocol/job/copies.h"

namespace sluice::simulated {

class Checkpoints {
 public:
  enum class Stage : std::uint8_t {
    kLoading,
    kRestored,  // with one copy of what was fetched
    kCopiedAgain,
    kComputing,
    kVoted,
    kWritten,
    kHalfPublished,
    kConfirmed,
    kSaved,  // after a request to stop
    kLost,   // the restore has refused
  };
  // Of one attempt.
  struct Progress {
    std::int32_t attempt = 0;
    std::vector<KeeperId> roster;
    int steps_left = 0;  // of loading or computing
    Stage stage = Stage::kLoading;
    checkpoint::Ledger ledger{};
    std::vector<NodeId> leaving{};  // as the latest vote had it
    bool is_last_commit = false;
  };

  Checkpoints(std::int32_t keepers, std::int32_t machines, int ranks_each, int steps_between)
      : disks_(keepers),
        desks_(keepers),
        machines_(machines),
        ranks_each_(ranks_each),
        steps_between_(steps_between) {}

  void begin_launch();
  void lose_disk(KeeperId id) { disks_[id] = {}; }
  void lose_desk(KeeperId id) { desks_[id] = {}; }
  void seat(KeeperId id, std::int32_t attempt);
  Copies look(KeeperId id) const;  // as its keeper would

  // While all machines of the attempt are linked. False if a restore has just missed the latest
  // confirmed commit.
  bool step(Progress& job, bool is_stopping, const std::vector<NodeId>& leaving);
  bool is_confirmed_whole_on(const std::vector<bool>& is_there) const;
  void give_up_confirmed() { confirmed_ = {}; }

 private:
  struct Disk {
    std::optional<checkpoint::Ledger> ledger;
    std::map<checkpoint::Stamp, std::set<RankId>> pieces;
  };
  struct Desk {
    checkpoint::Memory memory;
    std::int32_t attempt = -1;
  };

  RankId ranks() const { return machines_ * ranks_each_; }
  checkpoint::Layout layout_of(const Progress& job) const;
  bool restore(Progress& job);
  void place(const Progress& job, const checkpoint::Stamp& stamp,
             const std::vector<RankId>& holders);
  std::vector<RankId> owners() const;
  void publish(const Progress& job, NodeId first, NodeId end);
  void sweep(const Progress& job);

  std::vector<Disk> disks_;
  std::vector<Desk> desks_;
  const std::int32_t machines_;
  const int ranks_each_;
  const int steps_between_;
  std::uint64_t run_ = 0;
  std::uint64_t date_ = 0;
  checkpoint::Stamp confirmed_;
};

}  // namespace sluice::simulated
