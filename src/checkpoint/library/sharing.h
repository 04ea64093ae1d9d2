// Copies checkpoints to the shared folder, in the background and one at a time.
//
// Only committed checkpoints go there, so one is usable as soon as all its pieces are whole. Its
// ledger is not kept up to date. It tells whether anything has been committed, and a machine that
// does not see it is looking at another folder. The folder may hang, so only chores touch it.
#pragma once

#include "checkpoint/library/job.h"
#include "checkpoint/rules/choice.h"
#include "checkpoint/store/chore.h"

namespace sluice::checkpoint {

class Sharing {
 public:
  explicit Sharing(const Job& job)
      : job_(job), chore_(job.settings.shared, patience_for(job.team.size())) {}

  Shelf shelf() const { return Shelf(folder_of(job_.settings.shared, job_.id), Sync::kYes); }

  // Returns work(shelf()), and throws if that hangs. `work` must capture nothing by reference.
  template <class Work>
  auto reach(Work work) {
    return chore_.run([work, path = shelf().path()] { return work(Shelf(path, Sync::kYes)); });
  }

  // Only rank 0 does anything in these three, and they throw. False if another run has the lock.
  bool claim(bool is_new_run);
  // After a restore.
  void begin_epoch(const Ledger& ledger, const Choice& choice);
  // So that a rerun on other machines refuses to start from nothing, if no copy has got there.
  void note_first_commit(const Ledger& ledger);

  // The rest is collective, or else the same on all ranks.
  void find_whole_ones();
  bool has(const Stamp& stamp) const { return stamp == whole_; }
  bool is_turn_of(const Stamp& stamp) const;
  const Stamp& in_progress() const { return in_progress_; }  // or no checkpoint
  void start(const Stamp& stamp);
  // Waits while any rank's copy moves, and returns the first trouble.
  std::string finish();
  void wait_for_removals() const { chore_.wait(); }

  // Of this rank alone.
  bool has_made_the_folder() const { return has_made_the_folder_; }
  bool is_busy() const { return chore_.is_moving(); }
  std::optional<Duration> cost() const { return cost_; }

 private:
  void note(Ledger ledger);
  void remove_what_is_outdated(const Stamp& whole_before);

  const Job& job_;
  Chore chore_;
  std::optional<Shelf> locked_;
  bool has_made_the_folder_ = false;
  std::vector<std::uint64_t> finished_lineages_;  // they go once ours has a whole checkpoint
  std::uint64_t fresh_since_ = 0;  // only a run that has been told to discards what is there
  std::optional<Ledger> noted_;
  Stamp whole_;
  Stamp in_progress_;
  std::optional<Duration> cost_;
  std::shared_ptr<Duration> latest_cost_;  // the copy's chore writes it
};

}  // namespace sluice::checkpoint
