#include "checkpoint/library/checkpoints.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "checkpoint/library/copies.h"
#include "checkpoint/library/exchange.h"
#include "checkpoint/library/leftovers.h"
#include "checkpoint/library/restore.h"
#include "checkpoint/library/signals.h"
#include "checkpoint/library/unreceived.h"
#include "checkpoint/rules/choice.h"
#include "checkpoint/store/draft.h"
#include "os/clock.h"

namespace sluice::checkpoint {
namespace {

std::uint64_t machines_part_of(const Job& job, const std::vector<std::uint64_t>& sizes) {
  std::uint64_t sum = 0;
  for (const RankId rank : job.layout.machines()[job.machine()].ranks) sum += sizes[rank];
  return sum;
}

void refuse_different_calls(const Ballot& result) {
  if (result.is_committing == 0 || result.finalizing_rank < 0) return;
  throw FatalRefusal(
      fmt::format("rank {} has called MPI_Finalize while others commit a checkpoint; a rank that "
                  "cannot write its files must remove its folder, and commit too",
                  result.finalizing_rank));
}

}  // namespace

Checkpoints::Checkpoints(const Team& team)
    : job_(team), team_(team), votes_(team), deadline_(team, job_.desk) {
  if (!job_.settings.shared.empty()) sharing_.emplace(job_);
}

const char* Checkpoints::restore() {
  catch_signals();
  votes_.finish();
  finish_sharing();
  sweeper_.wait();
  draft_.reset();
  has_restored_ = false;
  if (Desk* const desk = job_.desk; desk && job_.is_first_on_machine()) {
    desk->shares_every_commit = sharing_ && job_.shares_every_commit();
    desk->shared = {};
    if (sharing_)
      sharing_->shelf().path().native().copy(desk->shared.data(), desk->shared.size() - 1);
  }
  checkpoint::restore(job_, sharing_ ? &*sharing_ : nullptr);
  has_restored_ = true;
  const Stamp& newest = job_.ledger.newest;
  last_number_ = newest.number;
  machines_bytes_ = machines_part_of(job_, sizes_of_newest(job_));
  has_resumed_ |= newest.is_checkpoint();
  cost_ = job_.ledger.cost;
  end_commit();
  restored_folder_ = job_.own_piece(newest).contents();
  return newest.is_checkpoint() ? restored_folder_.c_str() : nullptr;
}

// A program that does not restore, or has ignored that its restore failed, must not write over what
// there is.
void Checkpoints::get_ready() {
  if (must_die_) {
    // The job may have been stopped since the commit of a drain.
    if (sharing_ && votes_.hold(ballot()).is_ending != 0) share_newest();
    MPI_Barrier(team_.comm());  // it may fail, as the quickest rank dies
    die_of_sigterm();
  }
  if (!has_restored_) restore();
}

Duration Checkpoints::lead() const {
  return lead_before_deadline(cost_, sharing_ ? sharing_->cost() : Duration{}, pace_.step());
}

Ballot Checkpoints::ballot() const {
  if (job_.desk && has_had_sigterm()) job_.desk->has_rank_had_sigterm = true;
  const Time now = os::now();
  Ballot own{.is_leaving = job_.desk && job_.desk->is_leaving,
             .is_stopping = has_had_sigterm() || (job_.desk && job_.desk->is_stopping),
             .is_ending = has_had_last_warning() || (job_.desk && job_.desk->is_ending),
             .is_near_deadline = deadline_.is_near(lead()),
             .owes_death = owes_death(),
             .is_sharing = sharing_ && sharing_->is_busy()};
  own.is_due = now >= interval_ends_at_ || has_had_sigusr1() || own.owes_death ||
               (own.is_leaving && !answered_.is_leaving) ||
               (own.is_stopping && !answered_.is_stopping) ||
               (own.is_ending && !answered_.is_ending) || deadline_.wants_commit(lead());
  return own;
}

bool Checkpoints::is_due() {
  get_ready();
  if (!is_due_ && pace_.is_vote_next()) vote();
  return is_due_;
}

void Checkpoints::vote() {
  catch_signals();
  const Duration step = pace_.begin_vote(os::now());
  if (const std::optional<Ballot> result = votes_.finish()) count(*result);
  if (is_due_) return;
  Ballot own = ballot();
  own.step_ns = step.count();
  pace_.waits_for_result() ? count(votes_.hold(own)) : votes_.begin(own);
}

void Checkpoints::count(const Ballot& result) {
  pace_.on_result(Duration(result.step_ns));
  is_due_ = result.is_due != 0;
  if (result.is_sharing == 0) finish_sharing();
}

const char* Checkpoints::begin() {
  get_ready();
  began_at_ = os::now();
  complete_one_sided_operations();
  catch_signals();
  if (std::exchange(draft_, std::nullopt)) {
    check_mpi(MPI_Barrier(team_.comm()));  // all have stopped writing the abandoned one
    sweep();
  }
  const Stamp stamp{job_.ledger.epoch, ++last_number_, job_.ledger.newest.lineage};
  const Piece own = job_.own_piece(stamp);
  sweeper_.wait();
  try {
    team_.do_together([&] {
      // The folder may have been wiped, as by a clean-up at somebody's logout.
      make_folder(private_folder(job_.settings.local, job_.id) / job_.local.path().filename());
      make_folder(own.checkpoint);
      make_folder(own.contents());
      draft_made_at_ = last_write_time(own.contents());
    });
    let_leftovers_give_way(job_);
    team_.do_together([&] {  // all have swept by now
      if (!job_.is_first_on_machine()) return;
      job_.local.expect_memory_for(machines_bytes_, job_.share().of);
      room_at_begin_ = room_on_disk(job_.local.path());
    });
  } catch (const Refusal&) {
    end_commit();
    throw;
  }
  draft_ = stamp;
  drafts_folder_ = own.contents();
  return drafts_folder_.c_str();
}

// A slow rank may vote after the SIGTERM of a drain, and the leaving machine's ranks before it.
std::vector<NodeId> Checkpoints::leaving_machines(const Ballot& result) const {
  if (result.is_leaving == 0 && result.is_stopping == 0) return {};
  std::vector<NodeId> own;
  if (job_.is_first_on_machine() && job_.desk && job_.desk->is_leaving)
    own.push_back(job_.machine());
  return team_.gather(own);
}

// A job that only moves to other machines has no time to lose, and no need to.
bool Checkpoints::is_last(const Ballot& result, const std::vector<NodeId>& leaving) const {
  if (result.is_near_deadline != 0 || result.is_ending != 0) return true;
  if (leaving.empty()) return result.is_stopping != 0;
  return std::ssize(leaving) == job_.machines() ||
         team_.any(job_.desk && std::ssize(leaving) > job_.desk->spares_left);
}

void Checkpoints::commit() {
  if (!draft_) throw Refusal("no checkpoint has been begun");
  const Stamp stamp = *std::exchange(draft_, std::nullopt);
  votes_.finish();
  Ballot own = ballot();
  own.is_committing = 1;
  forget_sigusr1();
  const Ballot result = votes_.hold(own);
  refuse_different_calls(result);
  // Another machine's notice may still come, but a stop is the whole job's.
  answered_ = {own.is_leaving != 0, result.is_stopping != 0, result.is_ending != 0};
  if (own.is_near_deadline != 0) deadline_.note_commit(lead());
  must_die_ = result.owes_death != 0;

  std::optional<Refusal> refusal;
  try {
    make_whole(stamp);
    cost_ = os::now() - began_at_;
  } catch (const FatalRefusal&) {
    throw;
  } catch (const Refusal& failure) {
    refusal = failure;
  }
  // If this checkpoint has failed, the one before must outlast the machines.
  try {
    if (job_.ledger.newest.is_checkpoint()) {
      const bool is_last_one = let_machines_go(result);
      if (!refusal || is_last_one) share(result, is_last_one);
    }
  } catch (const Refusal& failure) {
    refusal ? team_.say(failure.what()) : void(refusal = failure);
  }
  end_commit();
  if (refusal) throw Refusal(*refusal);
}

void Checkpoints::refuse_mistake(const std::string& mistake) {
  if (!mistakes_.note(os::now(), job_.ledger.newest.number)) throw Refusal(mistake);
  throw FatalRefusal(fmt::format(
      "{} commits in a row were refused, so the job ends rather than run unprotected: {}",
      mistakes_.count(), mistake));
}

void Checkpoints::refuse_unreceived_messages() {
  if (job_.settings.resends_messages) return;
  const std::optional<std::int64_t> count = count_unreceived_messages(team_);
  if (!count && !std::exchange(has_warned_of_messages_, true))
    team_.say("on this MPI library, a commit cannot check that all messages have been received");
  if (count.value_or(0) == 0) return;
  refuse_mistake(fmt::format(
      "{} of the program's messages have been sent and not received, or are in collectives that it "
      "has not waited for, and a restart would lose "
      "them; receive them before you save, or set SLUICE_CHECKPOINT_RESENDS=1 if the program "
      "sends them again after a restore",
      *count));
}

std::vector<Entry> Checkpoints::accept_draft(const Piece& own) {
  refuse_unreceived_messages();
  Draft draft;
  std::string mistake;
  team_.do_together([&] {
    try {
      draft = inspect_draft(own, draft_made_at_);
    } catch (const Mistake& made) {
      mistake = made.what();
    }
  });
  if (const std::string first = team_.first_trouble(mistake); !first.empty()) refuse_mistake(first);
  mistakes_ = {};
  const std::uint64_t room_taken = machines_part_of(job_, team_.gather_one(draft.room_taken));
  team_.do_together([&] {
    if (job_.is_first_on_machine()) refuse_filled_disk(own.contents(), room_at_begin_, room_taken);
  });
  return std::move(draft.entries);
}

void Checkpoints::make_whole(const Stamp& stamp) {
  const Piece own = job_.own_piece(stamp);
  Manifest manifest{stamp, team_.rank(), team_.size(), {}, accept_draft(own), job_.inputs.record()};
  const std::vector<std::uint64_t> sizes = team_.gather_one(manifest.bytes());
  fit_holders(job_, sizes);
  team_.do_together([&] {
    if (job_.is_first_on_machine())
      job_.local.expect_memory_for(growth_by_copies(job_, sizes), job_.share().of);
  });

  const std::vector<RankId>& holders = job_.holders;
  std::vector<Outgoing> outgoing;
  if (!holders.empty()) outgoing.push_back({own, holders[team_.rank()], manifest});
  std::vector<Incoming> incoming;
  for (RankId rank = 0; rank < std::ssize(holders); ++rank) {
    if (holders[rank] != team_.rank()) continue;
    incoming.push_back({job_.local.piece(stamp, rank, Form::kCopy), rank,
                        job_.local.used_file(stamp.epoch, rank)});
  }
  exchange(team_, outgoing, incoming);

  Ledger next = job_.ledger;
  next.newest = stamp;
  next.cost = os::now() - began_at_;
  std::string trouble = first_trouble_in(outgoing);
  if (trouble.empty()) trouble = first_trouble_in(incoming);
  team_.agree(!trouble.empty() ? trouble : trouble_of([&] {
    manifest.digest = outgoing.empty() ? digest_of(own, manifest) : outgoing[0].draft->digest;
    own.write_manifest(manifest);
    job_.draft(next);
  }));
  team_.do_together([&] { job_.publish(next); });
  machines_bytes_ = machines_part_of(job_, sizes);
}

// Moves the newest checkpoint's copies off the machines that are leaving, into the room that the
// one before has freed. Returns whether this is the job's last commit.
//
// The first machines to get SIGTERM cannot tell their eviction from a stop of the whole job, or
// know whether their holders are about to follow. So the ranks listen until nothing changes.
bool Checkpoints::let_machines_go(Ballot result) {
  constexpr Duration kSignalSpread = std::chrono::seconds(2);
  for (std::vector<NodeId> served;; result = votes_.hold(ballot())) {
    const std::vector<NodeId> leaving = leaving_machines(result);
    const bool is_last_one = is_last(result, leaving);
    if (leaving == served) return is_last_one;
    // Either may be too slow for the notice, so the two go side by side.
    const bool is_shared_too = is_last_one && sharing_;
    if (is_shared_too && result.is_sharing == 0) start_sharing_newest();
    sweep();
    sweeper_.wait();
    if (const std::string trouble = move_copies_off(job_, leaving, !is_shared_too);
        !trouble.empty() && !sharing_) {
      throw Refusal(fmt::format("checkpoint {} will not outlast the machines that are leaving: {}",
                                job_.ledger.newest.number, trouble));
    } else if (is_last_one || !trouble.empty()) {
      return true;
    }
    served = leaving;
    if (team_.any(job_.desk && job_.desk->is_leaving && !job_.desk->is_drained))
      std::this_thread::sleep_for(began_at_ + kSignalSpread - os::now());
  }
}

void Checkpoints::share(const Ballot& result, bool is_last) {
  const Stamp& stamp = job_.ledger.newest;
  const bool is_alone = job_.machines() == 1;
  if (!sharing_) {
    if (!is_last && (!is_alone || std::exchange(has_warned_of_one_machine_, true))) return;
    return team_.say(fmt::format(
        "checkpoint {} is in {}, and will not outlast {}; SLUICE_CHECKPOINT_SHARED names a folder "
        "that does",
        stamp.number, job_.local.path().parent_path().native(),
        is_alone ? "this machine" : "these machines"));
  }
  trouble_of([&] { sharing_->note_first_commit(job_.ledger); });  // its copy will tell
  const bool is_awaited = is_last || job_.shares_every_commit();
  if (!is_awaited && result.is_sharing != 0) return;
  if (sharing_->in_progress() != stamp) {
    finish_sharing();
    if (sharing_->has(stamp)) return spare_keeper_the_sharing();
    if (is_awaited || sharing_->is_turn_of(stamp)) sharing_->start(stamp);
  }
  if (!is_awaited) return;
  const std::string trouble = sharing_->finish();
  spare_keeper_the_sharing();
  if (!trouble.empty()) {
    throw Refusal(fmt::format(
        "checkpoint {} is not in the shared folder, and will not outlast these machines: {}",
        stamp.number, trouble));
  }
  if (!is_last) cost_ = os::now() - began_at_;
}

void Checkpoints::finish_sharing() {
  if (!sharing_ || !sharing_->in_progress().is_checkpoint()) return;
  const std::uint64_t number = sharing_->in_progress().number;
  if (const std::string trouble = sharing_->finish(); !trouble.empty())
    team_.say(fmt::format("checkpoint {} is not in the shared folder: {}", number, trouble));
  sweep();
}

void Checkpoints::start_sharing_newest() {
  finish_sharing();
  const Stamp& newest = job_.ledger.newest;
  if (!sharing_ || !has_restored_ || !newest.is_checkpoint() || sharing_->has(newest)) return;
  sharing_->start(newest);
}

// Only once the copy has been made, or its failure told: the grace may end in the middle of it.
void Checkpoints::spare_keeper_the_sharing() const {
  if (job_.desk && job_.is_first_on_machine()) job_.desk->last_shared = job_.ledger.newest;
}

void Checkpoints::share_newest() {
  start_sharing_newest();
  finish_sharing();
  spare_keeper_the_sharing();
}

// Freeing memory takes about as long as filling it, so a machine's ranks share that work.
void Checkpoints::sweep() {
  const Stamp being_shared = sharing_ ? sharing_->in_progress() : Stamp{};
  const Share share = job_.share();
  sweeper_.start([this, ledger = job_.ledger, holders = job_.holders, being_shared, share,
                  last = last_number_ - !!draft_](Chore::ShowProgress) {
    for (const Stamp& each : job_.local.stamps()) {
      const bool is_later_draft = each.epoch == ledger.epoch && each.number > last;
      if (is_later_draft || !may_delete_locally(each, ledger, being_shared)) continue;
      for (const auto& [rank, form] : job_.local.whole_pieces(each)) {
        const bool will_be_reused =
            rank < std::ssize(holders) && job_.layout.machine_of(holders[rank]) == job_.machine();
        if (form == Form::kCopy && !will_be_reused && rank % share.of == share.index)
          job_.local.piece(each, rank, form).remove();
      }
      job_.local.recycle(each, ledger.epoch, share);
    }
  });
}

// Also after a failure, so that a full disk is not tried again at every step.
void Checkpoints::end_commit() {
  sweep();
  const Time now = os::now();
  is_due_ = false;
  interval_ends_at_ = now + job_.settings.interval.value_or(best_interval(cost_, job_.machines()));
  pace_.resume(now);
}

// The next run may have none of these machines, so the newest checkpoint is shared too.
void Checkpoints::on_finalize() {
  deadline_.stop_watching();
  if (job_.desk && job_.is_first_on_machine()) job_.desk->work = Desk::Work::kUnfinished;
  Ballot own = ballot();
  own.finalizing_rank = team_.rank();
  const Ballot result = votes_.hold(own);
  refuse_different_calls(result);
  share_newest();
  if (sharing_) sharing_->wait_for_removals();
  sweeper_.wait();
  catch_signals();
  const bool was_signalled = team_.any(may_be_stopping_early());
  if (was_signalled && has_restored_ && job_.ledger.newest.is_checkpoint()) {
    team_.say(fmt::format(
        "the program has had a signal, and may have stopped early, so checkpoint {} stays in {}",
        job_.ledger.newest.number, job_.local.path().parent_path().native()));
  }
  const bool is_unfinished =
      was_signalled || result.is_stopping != 0 || result.is_leaving != 0 || !has_restored_;
  release_signals();
  if (is_unfinished) return;
  job_.is_under_sluice_run ? leave_end_to_launcher() : leave_end_to_user();
}

// The launcher also knows of those signals that the program takes by sigwait().
bool Checkpoints::may_be_stopping_early() const {
  const Desk* const desk = job_.desk;
  return has_program_heard_a_signal() || variable("SLUICE_WAS_STOPPED") == "1" ||
         (desk && ((desk->sigusr1s != 0 && can_program_hear(SIGUSR1)) ||
                   (desk->sigusr2s != 0 && can_program_hear(SIGUSR2))));
}

bool Checkpoints::may_have_strays() const {
  return (has_resumed_ || job_.ledger.fresh_since != 0) && job_.machines() > 1;
}

void Checkpoints::leave_end_to_launcher() const {
  Desk* const desk = job_.desk;
  if (!desk || !job_.is_first_on_machine()) return;
  desk->marks_shared = sharing_ && team_.rank() == 0;
  desk->has_strays = may_have_strays();
  desk->work = Desk::Work::kFinished;
}

// Any rank may yet exit with an error, which the others never learn.
void Checkpoints::leave_end_to_user() {
  const Stamp& newest = job_.ledger.newest;
  if (!newest.is_checkpoint()) {
    if (job_.is_first_on_machine()) trouble_of([&] { job_.local.remove_finished(newest.lineage); });
    return;
  }
  trouble_of([&] {  // without them, `sluice finished` refuses
    if (!job_.is_first_on_machine()) return;
    const Mark mark{newest.lineage, job_.ledger.epoch};
    if (may_have_strays()) job_.local.put(MarkKind::kStrays, mark);
    job_.local.put(MarkKind::kEnded, mark);
    if (sharing_ && team_.rank() == 0)
      sharing_->reach([mark](const Shelf& there) { there.put(MarkKind::kEnded, mark); });
  });
  check_mpi(MPI_Barrier(team_.comm()));  // a rank that fails takes them back
  team_.say(
      fmt::format("only `sluice run` can tell that a job has succeeded, so checkpoint {} stays; "
                  "once it has, run `sluice finished {}` on each of its machines",
                  newest.number, job_.local.path().parent_path().native()));
}

// The program may have been stopped as it wrote its result. Only a failure is certain.
void Checkpoints::on_exit(int code) {
  job_.inputs.update_marks();
  if (!has_restored_ || job_.is_under_sluice_run || (code == 0 && !may_be_stopping_early())) return;
  const auto take_back = [epoch = job_.ledger.epoch](const Shelf& shelf) {
    shelf.remove_marks(MarkKind::kEnded, [&](const Mark& each) { return each.number == epoch; });
  };
  take_back(job_.local);
  if (sharing_ && job_.is_first_on_machine()) sharing_->reach(take_back);
}

}  // namespace sluice::checkpoint
