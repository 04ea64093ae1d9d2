#include "checkpoint/rules/choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace sluice::checkpoint {
namespace {

// A commit succeeds only when all machines of its attempt have noted it. So one that has missed no
// attempt since its last note has missed no commit.
bool is_witness(const Memory& memory) {
  return memory.seated_since == 0 ||
         (memory.ledger && memory.ledger->attempt >= memory.seated_since);
}

const Ledger& highest(const std::vector<Ledger>& ledgers) {
  return *std::ranges::max_element(ledgers, &Ledger::is_behind);
}

std::vector<Ledger> all_ledgers(const Evidence& evidence) {
  std::vector<Ledger> all = evidence.local;
  all.insert(all.end(), evidence.shared.begin(), evidence.shared.end());
  all.insert(all.end(), evidence.left.begin(), evidence.left.end());
  for (const Memory& memory : evidence.memories) {
    if (memory.ledger) all.push_back(*memory.ledger);
  }
  return all;
}

std::optional<Ledger> ledger_of_this_run(const Evidence& evidence) {
  std::vector<Ledger> ours = all_ledgers(evidence);
  std::erase_if(ours, [&](const Ledger& each) { return each.run != evidence.run; });
  for (const Memory& memory : evidence.memories) {
    if (memory.ledger) ours.push_back(*memory.ledger);
  }
  return ours.empty() ? std::nullopt : std::optional(highest(ours));
}

std::uint64_t last_epoch_of(std::uint64_t lineage, const std::vector<Ledger>& ledgers) {
  std::uint64_t epoch = 0;
  for (const Ledger& each : ledgers) {
    if (each.newest.lineage == lineage) epoch = std::max(epoch, each.epoch);
  }
  return epoch;
}

// A setting that stands in a script is given again at each requeue.
bool outlasts_fresh_start(std::uint64_t lineage, const std::vector<Ledger>& ledgers,
                          const Evidence& evidence) {
  std::vector<Ledger> own = ledgers;
  std::erase_if(
      own, [&](const Ledger& each) { return each.newest.lineage != lineage || each.job == 0; });
  if (own.empty() || evidence.batch_job.id == 0) return false;
  const BatchJob& writer = highest(own).batch_job;
  return writer.id == evidence.batch_job.id && writer.turn != evidence.batch_job.turn;
}

// The lineage that was used last comes first.
void list_candidates(std::vector<Ledger> ledgers, RankId ranks, Choice& choice) {
  while (!ledgers.empty()) {
    const Ledger top = highest(ledgers);
    std::set<Stamp> stamps;
    RankId writers = ranks;
    for (const Ledger& each : ledgers) {
      if (each.newest.lineage != top.newest.lineage) continue;
      stamps.insert(each.newest);
      if (each.ranks != 0) writers = each.ranks;
      if (choice.candidates.empty()) choice.cost = std::max(choice.cost, each.cost);
    }
    if (writers != ranks && choice.candidates.empty()) {
      choice.refusal = fmt::format("checkpoint {} was written by {} ranks, and this job has {}",
                                   stamps.rbegin()->number, writers, ranks);
    }
    choice.candidates.insert(choice.candidates.end(), stamps.rbegin(), stamps.rend());
    std::erase_if(ledgers,
                  [&](const Ledger& at) { return at.newest.lineage == top.newest.lineage; });
  }
}

// A second run may have slipped in between two attempts, and have gone on from an older one.
void choose_for_restart(const Evidence& evidence, const Stamp& own, Choice& choice) {
  std::vector<Ledger> ledgers = all_ledgers(evidence);
  std::erase_if(ledgers, [&](const Ledger& each) {
    return !each.newest.is_checkpoint() || each.newest.lineage != own.lineage;
  });
  list_candidates(ledgers, evidence.ranks, choice);
  std::stable_partition(choice.candidates.begin(), choice.candidates.end(), [&](const Stamp& each) {
    return each == own || (each > own && each.number > own.number);
  });
}

// Those of earlier runs that have a checkpoint which is neither finished nor discarded.
std::vector<Ledger> live_ledgers(const Evidence& evidence, Choice& choice) {
  const std::vector<Ledger> all = all_ledgers(evidence);
  std::vector<Ledger> live = all;
  std::erase_if(live, [](const Ledger& each) { return !each.newest.is_checkpoint(); });
  const bool is_insisted_on = std::ranges::count(live, evidence.insists_on, &Ledger::newest) != 0;
  std::map<std::uint64_t, bool> is_dead;
  for (const Ledger& each : live) {
    const std::uint64_t lineage = each.newest.lineage;
    const auto [at, is_new] = is_dead.try_emplace(lineage, true);
    if (!is_new) continue;
    if (is_insisted_on) {
      at->second = lineage != evidence.insists_on.lineage;
    } else if (last_epoch_of(lineage, all) >= choice.fresh_since &&
               (!evidence.wants_fresh_start || outlasts_fresh_start(lineage, all, evidence))) {
      at->second = std::ranges::count(choice.finished, lineage) != 0;
      choice.has_finished_before |= at->second;
    }
  }
  std::erase_if(live, [&](const Ledger& each) { return is_dead[each.newest.lineage]; });
  return live;
}

void refuse_to_pass_over_a_backup(const Evidence& evidence, Choice& choice) {
  std::vector<Ledger> kept = evidence.shared;
  std::erase_if(kept, [&](const Ledger& each) {
    return !each.newest.is_checkpoint() || each.epoch < choice.shared_fresh_since ||
           std::ranges::count(choice.finished, each.newest.lineage) != 0;
  });
  if (kept.empty()) return;
  choice.contested = std::ranges::max(kept, {}, &Ledger::newest).newest;
  choice.refusal = fmt::format(
      "a run with SLUICE_CHECKPOINT_FRESH=1 has discarded this job's checkpoints, but did not have "
      "this shared folder, with checkpoint {}",
      choice.contested.number);
}

void choose_for_rerun(const Evidence& evidence, Choice& choice) {
  const std::vector<Ledger> ledgers = live_ledgers(evidence, choice);
  if (ledgers.empty()) {
    choice.discards_all = evidence.wants_fresh_start;
    if (!choice.discards_all) refuse_to_pass_over_a_backup(evidence, choice);
    return;
  }
  list_candidates(ledgers, evidence.ranks, choice);
  std::erase(choice.finished, choice.candidates.front().lineage);
  const bool has_consent = evidence.wants_to_resume || evidence.wants_fresh_start ||
                           std::ranges::count(choice.candidates, evidence.insists_on) != 0;
  if (!has_consent && choice.refusal.empty()) {
    choice.refusal = fmt::format(
        "an earlier run of this command has left checkpoint {}; if this run has the same "
        "input, resume it with SLUICE_CHECKPOINT_FRESH=0",
        choice.candidates.front().number);
  }
  // The script's first launch may now be another one, and differ in what we cannot see.
  const std::uint64_t last_epoch = highest(ledgers).epoch;
  const bool has_ended =
      has_finished(choice.candidates.front().lineage, last_epoch, evidence.ended);
  if (evidence.wants_fresh_start && choice.refusal.empty() &&
      std::ranges::count(choice.candidates, evidence.insists_on) == 0 &&
      (has_ended || std::ranges::any_of(ledgers, &Ledger::follows_a_launch))) {
    choice.contested = choice.candidates.front();
    choice.refusal = fmt::format(
        "this batch job wrote checkpoint {} before its requeue, but {}; give each run its own "
        "SLUICE_CHECKPOINT_NAME",
        choice.contested.number,
        has_ended ? "that run may have finished" : "not in its first run of this command");
    return;
  }
  choice.may_miss_newer |= std::ranges::count(evidence.local, last_epoch, &Ledger::epoch) == 0;
  const auto is_elsewhere_too = [&](const Ledger& each) {
    return std::ranges::count(evidence.left, each) < std::ranges::count(ledgers, each);
  };
  if (std::ranges::any_of(ledgers, is_elsewhere_too)) return;
  choice.left_behind = choice.candidates.front();
  if (!std::exchange(choice.refusal, "").empty()) choice.candidates.clear();
}

}  // namespace

bool Evidence::is_remembered() const {
  return std::ranges::any_of(memories, [](const Memory& each) { return each.ledger.has_value(); });
}

Choice choose(const Evidence& evidence) {
  const bool has_witness =
      evidence.attempt == 0 || std::ranges::any_of(evidence.memories, is_witness);
  const std::optional<Ledger> ours = ledger_of_this_run(evidence);
  Choice choice{.is_earlier_runs = !ours,
                .may_miss_newer = !has_witness,
                .fresh_since = evidence.fresh_since};
  const std::vector<Ledger> all = all_ledgers(evidence);
  for (const Ledger& each : all) {
    choice.highest_epoch = std::max(choice.highest_epoch, each.epoch);
    choice.fresh_since = std::max(choice.fresh_since, each.fresh_since);
  }
  choice.highest_epoch = std::max(choice.highest_epoch, choice.fresh_since);
  for (const Ledger& each : evidence.shared)
    choice.shared_fresh_since = std::max(choice.shared_fresh_since, each.fresh_since);
  for (const Mark& each : evidence.finished) {
    if ((!ours || each.lineage != ours->newest.lineage) &&
        std::ranges::count(choice.finished, each.lineage) == 0 &&
        each.number >= last_epoch_of(each.lineage, all))
      choice.finished.push_back(each.lineage);
  }
  const auto is_of_this_turn = [&](const Ledger& each) {
    return evidence.batch_job.id != 0 && each.batch_job == evidence.batch_job;
  };
  choice.follows_a_launch =
      ours ? ours->follows_a_launch
           : evidence.has_launch_mark || std::ranges::any_of(all, is_of_this_turn);
  ours ? choose_for_restart(evidence, ours->newest, choice) : choose_for_rerun(evidence, choice);
  if (!choice.candidates.empty() || choice.left_behind.is_checkpoint() || !choice.refusal.empty())
    return choice;

  const bool is_vouched_for = has_witness && (ours || evidence.wants_fresh_start);
  if (evidence.has_damage && !is_vouched_for) {
    choice.refusal = "the record of this job's checkpoints is damaged";
  } else if (!has_witness && (!evidence.shares_every_commit || evidence.shared.empty())) {
    choice.refusal = "no machine is left that could tell whether a checkpoint was committed";
  }
  return choice;
}

bool has_finished(std::uint64_t lineage, std::uint64_t epoch, std::span<const Mark> marks) {
  return std::ranges::any_of(
      marks, [&](const Mark& each) { return each.lineage == lineage && each.number >= epoch; });
}

bool may_delete_at_once(const Stamp& stamp, std::span<const Ledger> of_its_shelf,
                        const Choice& choice) {
  return std::ranges::count(choice.candidates, stamp) == 0 &&
         std::ranges::any_of(of_its_shelf,
                             [&](const Ledger& each) { return may_delete_locally(stamp, each); });
}

bool may_delete_lineage(std::uint64_t lineage, std::uint64_t epoch, const Choice& choice) {
  if (std::ranges::count(choice.candidates, lineage, &Stamp::lineage) != 0) return false;
  return choice.discards_all || epoch < choice.fresh_since ||
         std::ranges::count(choice.finished, lineage) != 0;
}

bool is_outdated(const Ledger& old, const Ledger& newer, std::span<const Mark> finished) {
  if (!old.newest.is_checkpoint()) return true;
  if (old.newest.lineage == newer.newest.lineage) return old.newest <= newer.newest;
  return old.epoch < newer.fresh_since || has_finished(old.newest.lineage, old.epoch, finished);
}

bool may_delete_locally(const Stamp& stamp, const Ledger& ledger, const Stamp& being_shared) {
  return stamp.lineage == ledger.newest.lineage && stamp != ledger.newest &&
         stamp != being_shared && (stamp < ledger.newest || stamp.epoch == ledger.epoch);
}

bool may_delete_shared(const Stamp& stamp, const Stamp& whole, const Stamp& whole_before) {
  return stamp.lineage == whole.lineage && stamp < whole && stamp != whole_before;
}

}  // namespace sluice::checkpoint
