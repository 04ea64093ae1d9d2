// Which checkpoint a job resumes from.
//
// It is the newest that any ledger names, of the lineage that was used last. A restarted job starts
// from nothing only if a witness can tell that nothing was committed: an empty disk proves nothing.
// An earlier run's checkpoint counts unless that run has finished, or the user has discarded it.
// Only the user knows all of that run's input, so the job is refused until the user has said which
// it is to be.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/rules/ledger.h"

namespace sluice::checkpoint {

// What a machine's launcher has kept in its memory, whatever has become of the disk.
struct Memory {
  std::int32_t seated_since = 0;  // it has had ranks in every attempt from this one on
  std::optional<Ledger> ledger;
};

struct Evidence {
  RankId ranks = 0;
  std::int32_t attempt = 0;
  std::uint64_t run = 0;
  bool wants_fresh_start = false;  // the user has asked to disregard earlier runs
  bool wants_to_resume = false;    // or to go on from them
  Stamp insists_on;                // or on this one, whatever its input was
  BatchJob batch_job;
  bool has_launch_mark = false;  // of an earlier fresh start in this turn of the batch job
  std::vector<Memory> memories;
  std::vector<Ledger> local;
  std::vector<Ledger> left;  // on machines that were drained, while their job went on
  std::vector<Ledger> shared;
  std::vector<Mark> finished;
  std::vector<Mark> ended;           // under another launcher, and so may have finished
  std::uint64_t fresh_since = 0;     // of runs that have finished, and left no ledger
  bool shares_every_commit = false;  // as a job on one machine does
  bool has_damage = false;  // some ledger is unreadable, or is missing beside its checkpoints

  bool is_remembered() const;  // some restore of this `sluice run` is
};

struct Choice {
  std::string refusal;               // why the job must not go on, or empty
  std::vector<Stamp> candidates;     // the best first; none for a start from nothing
  bool is_earlier_runs = false;      // this run has not restored before
  bool has_finished_before = false;  // and that run has left checkpoints
  bool may_miss_newer = false;       // no witness is left of the attempt before
  // Only drained machines have a checkpoint, and its job may have finished. So it is resumed if
  // that was asked for and can be done, and is otherwise in nobody's way.
  Stamp left_behind;
  Stamp contested;  // the refusal is about this one, and the user may insist on it
  bool follows_a_launch = false;
  bool discards_all = false;
  std::vector<std::uint64_t> finished;  // lineages
  std::uint64_t highest_epoch = 0;
  std::uint64_t fresh_since = 0;
  // That of the shared folder alone. It may be a backup, or another than the fresh run had.
  std::uint64_t shared_fresh_since = 0;
  Duration cost{};
};

Choice choose(const Evidence& evidence);

// A lineage that has gone on after its mark has not finished.
bool has_finished(std::uint64_t lineage, std::uint64_t epoch, std::span<const Mark> marks);

// A copy is deleted only by a newer commit of its lineage, by the user, or after its job has
// finished. These say when that is proved.

// Before a restore has fetched anything. A commit succeeds only once every machine has noted it, so
// the ledgers of a draft's own shelf can prove that it never did.
bool may_delete_at_once(const Stamp& stamp, std::span<const Ledger> of_its_shelf,
                        const Choice& choice);
bool may_delete_lineage(std::uint64_t lineage, std::uint64_t epoch, const Choice& choice);
bool is_outdated(const Ledger& old, const Ledger& newer, std::span<const Mark> finished);

// After a restore or a commit. A checkpoint from which the job had to go back stays until the next
// commit, since its other pieces may return. Nothing of a later epoch is ever deleted.
bool may_delete_locally(const Stamp& stamp, const Ledger& ledger, const Stamp& being_shared = {});

// The shared folder keeps the two newest whole checkpoints, and all that may be newer.
bool may_delete_shared(const Stamp& stamp, const Stamp& whole, const Stamp& whole_before);

}  // namespace sluice::checkpoint
