#include "simulated_checkpoints.h"

#include <numeric>

#include "checkpoint/rules/fetching.h"

namespace sluice::simulated {

using namespace checkpoint;

void Checkpoints::begin_launch() {
  ++run_;
  std::ranges::fill(desks_, Desk{});
}

void Checkpoints::seat(KeeperId id, std::int32_t attempt) {
  if (std::exchange(desks_[id].attempt, attempt) != attempt - 1)
    desks_[id].memory.seated_since = attempt;
}

Copies Checkpoints::look(KeeperId id) const {
  const Disk& disk = disks_[id];
  if (!disk.ledger) return {};
  const Stamp& stamp = disk.ledger->newest;
  Copies copies{disk.ledger->epoch, {stamp.epoch, stamp.number, stamp.lineage}, ranks()};
  if (const auto held = disk.pieces.find(stamp); held != disk.pieces.end())
    copies.pieces.assign(held->second.begin(), held->second.end());
  return copies;
}

// A later commit that was never confirmed is as good, once a ledger names it.
bool Checkpoints::is_confirmed_whole_on(const std::vector<bool>& is_there) const {
  std::map<Stamp, std::set<RankId>> all{{confirmed_, {}}};
  for (std::size_t id = 0; id < disks_.size(); ++id) {
    if (is_there[id] && disks_[id].ledger) all.try_emplace(disks_[id].ledger->newest);
  }
  for (std::size_t id = 0; id < disks_.size(); ++id) {
    for (const auto& [stamp, held] : disks_[id].pieces) {
      if (is_there[id] && all.contains(stamp) && stamp >= confirmed_ &&
          stamp.lineage == confirmed_.lineage)
        all[stamp].insert(held.begin(), held.end());
    }
  }
  return confirmed_.is_checkpoint() && std::ranges::any_of(all, [this](const auto& each) {
           return std::ssize(each.second) == ranks();
         });
}

Layout Checkpoints::layout_of(const Progress& job) const {
  std::vector<Machine> machines;
  for (RankId next = 0; const KeeperId id : job.roster) {
    Machine& machine = machines.emplace_back(Machine{.position = id, .rack = std::uint64_t(id)});
    while (std::ssize(machine.ranks) < ranks_each_) machine.ranks.push_back(next++);
  }
  return Layout(std::move(machines));
}

std::vector<RankId> Checkpoints::owners() const {
  std::vector<RankId> all(ranks());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

void Checkpoints::place(const Progress& job, const Stamp& stamp,
                        const std::vector<RankId>& holders) {
  for (RankId rank = 0; stamp.is_checkpoint() && rank < std::ssize(holders); ++rank) {
    if (holders[rank] != kNoHolder)
      disks_[job.roster[holders[rank] / ranks_each_]].pieces[stamp].insert(rank);
  }
}

void Checkpoints::publish(const Progress& job, NodeId first, NodeId end) {
  for (NodeId machine = first; machine < end; ++machine)
    disks_[job.roster[machine]].ledger = desks_[job.roster[machine]].memory.ledger = job.ledger;
}

void Checkpoints::sweep(const Progress& job) {
  for (const KeeperId id : job.roster) {
    std::erase_if(disks_[id].pieces,
                  [&](const auto& each) { return may_delete_locally(each.first, job.ledger); });
  }
}

bool Checkpoints::restore(Progress& job) {
  Evidence evidence{.ranks = ranks(), .attempt = job.attempt, .run = run_, .wants_to_resume = true};
  for (const KeeperId id : job.roster) {
    evidence.memories.push_back(desks_[id].memory);
    if (disks_[id].ledger) evidence.local.push_back(*disks_[id].ledger);
  }
  const Choice choice = choose(evidence);
  const Layout layout = layout_of(job);
  const auto whole = std::ranges::find_if(choice.candidates, [&](const Stamp& stamp) {
    std::vector<Holding> holdings;
    for (NodeId machine = 0; machine < machines_; ++machine) {
      const auto& pieces = disks_[job.roster[machine]].pieces;
      if (!pieces.contains(stamp)) continue;
      for (const RankId rank : pieces.at(stamp)) holdings.push_back({rank, machine});
    }
    return !Fetching(layout, holdings).lost_rank();
  });
  if (!choice.refusal.empty() || (!choice.candidates.empty() && whole == choice.candidates.end())) {
    job.stage = Stage::kLost;
    return !confirmed_.is_checkpoint();
  }
  const std::uint64_t epoch = date_ = std::max(date_, choice.highest_epoch) + 1;
  job.ledger = {.epoch = epoch,
                .newest = choice.candidates.empty() ? Stamp{.lineage = epoch} : *whole,
                .ranks = ranks(),
                .attempt = job.attempt,
                .run = run_};
  place(job, job.ledger.newest, owners());
  publish(job, 0, machines_);
  sweep(job);
  job.stage = Stage::kRestored;
  const Stamp& resumed = job.ledger.newest;
  return !confirmed_.is_checkpoint() ||
         (resumed.lineage == confirmed_.lineage && resumed >= confirmed_);
}

bool Checkpoints::step(Progress& job, bool is_stopping, const std::vector<NodeId>& leaving) {
  const Stamp next{job.ledger.epoch, job.ledger.newest.number + 1, job.ledger.newest.lineage};
  switch (job.stage) {
    case Stage::kLoading:
      if (is_stopping) job.stage = Stage::kSaved;
      return is_stopping || job.steps_left-- > 0 || restore(job);
    case Stage::kRestored:
      place(job, job.ledger.newest, layout_of(job).holders());
      job.stage = Stage::kCopiedAgain;
      break;
    case Stage::kCopiedAgain:  // pieces in the wrong place go
      for (const KeeperId id : job.roster) disks_[id].pieces.erase(job.ledger.newest);
      place(job, job.ledger.newest, owners());
      place(job, job.ledger.newest, layout_of(job).holders());
      job.steps_left = steps_between_;
      job.stage = Stage::kComputing;
      break;
    case Stage::kComputing:
      if (job.steps_left-- > 0 && !is_stopping) break;
      job.leaving = leaving;
      job.is_last_commit = is_stopping;
      job.stage = Stage::kVoted;
      break;
    case Stage::kVoted:
      place(job, next, owners());
      place(job, next, layout_of(job).holders());
      job.stage = Stage::kWritten;
      break;
    case Stage::kWritten:
      job.ledger.newest = next;
      publish(job, 0, machines_ / 2);
      job.stage = Stage::kHalfPublished;
      break;
    case Stage::kHalfPublished:
      publish(job, machines_ / 2, machines_);
      confirmed_ = job.ledger.newest;
      job.stage = Stage::kConfirmed;
      break;
    case Stage::kConfirmed:
      if (!job.leaving.empty()) job.leaving = leaving;  // they vote again
      if (const Layout layout = layout_of(job);
          !job.leaving.empty() && std::ssize(job.leaving) < machines_) {
        const Layout::Moves moves = layout.moves_off(job.leaving, layout.holders());
        place(job, job.ledger.newest, moves.only_copies);
        place(job, job.ledger.newest, moves.second_copies);
      }
      sweep(job);
      job.steps_left = steps_between_;
      job.stage = job.is_last_commit ? Stage::kSaved : Stage::kComputing;
      break;
    case Stage::kSaved:
    case Stage::kLost:
      break;
  }
  return true;
}

}  // namespace sluice::simulated
