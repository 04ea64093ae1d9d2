// The part of Hosts that runs a job's Checkpoints, and holds the launcher to its promises on them.
#include "simulated_hosts.h"

namespace sluice::simulated {

using Kind = Fault::Kind;
using Bug = Scenario::PlantedBug;
using Stage = Checkpoints::Stage;

// As OwnCopies does. Returns whether the keeper would tell of it at once.
bool Hosts::look_at_copies(KeeperId id) {
  if (!job_.checkpoints || job_.bug == Bug::kCopiesNotReported) return false;
  Copies& known = hosts_[id].account.copies;
  if (job_.bug == Bug::kSparesDoNotLook && !hosts_[id].ranks && known.epoch == 0) return false;
  Copies before = std::exchange(known, job_.checkpoints->look(id));
  if (job_.bug == Bug::kPiecesNotListed) known.pieces.clear();
  if (before.name.number != 0) before.name.number = known.name.number;
  return before != known;
}

// Returns whether the ranks could end, were they told to.
bool Hosts::run_library(Attempt& attempt) {
  if (!job_.checkpoints) return true;
  std::vector<NodeId> leaving;
  for (NodeId machine = 0; machine < job_.machines; ++machine) {
    const Host& host = hosts_[attempt.roster[machine]];
    if (host.account.leave != Leave::kNone || (host.ranks && host.ranks->has_notice))
      leaving.push_back(machine);
  }
  std::vector<bool> is_sound(job_.keepers());
  const bool is_restore = attempt.progress.stage == Stage::kLoading;
  for (KeeperId id = 0; is_restore && id < job_.keepers(); ++id)
    is_sound[id] = has_been_sound(id, attempt.began - seconds(20));
  const bool could_resume = is_restore && job_.checkpoints->is_confirmed_whole_on(is_sound);
  if (!job_.checkpoints->step(attempt.progress, !attempt.stops.empty(), leaving)) {
    if (could_resume) broken_ = "a whole copy was passed over";
    job_.checkpoints->give_up_confirmed();
  }
  if (attempt.progress.stage == Stage::kLost) {
    has_lost_checkpoint_ = true;
    fail(attempt.roster[0], {});
  }
  return attempt.progress.stage == Stage::kSaved;
}

// A fault of the data network may leave any host on its smaller side.
bool Hosts::has_been_sound(KeeperId id, Time since) const {
  const Host& host = hosts_[id];
  return host.has_keeper && host.account.leave == Leave::kNone &&
         host.keeper_since <= std::max(since, started_at_) &&
         std::max({host.frozen_until, host.deaf_until, host.mute_until}) <= since &&
         std::ranges::all_of(hosts_, [since](const Host& each) {
           return std::max(each.data_cut_until, each.path_cut_until) <= since;
         });
}

// The operator switches a drained host off as soon as its ranks have ended.
void Hosts::take_disk_of_drained(KeeperId id) {
  Host& host = hosts_[id];
  if (!job_.checkpoints || host.ranks || host.account.leave != Leave::kDrained) return;
  const std::vector<bool> all(job_.keepers(), true);
  const bool was_whole = job_.checkpoints->is_confirmed_whole_on(all);
  job_.checkpoints->lose_disk(id);
  if (was_whole && !job_.checkpoints->is_confirmed_whole_on(all) &&
      disk_lost_at_ < host.drain_asked_at - 2 * kPulseInterval)
    broken_ = "a drain took the only copy";
}

}  // namespace sluice::simulated
