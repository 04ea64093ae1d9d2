#include "checkpoint/library/restore.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/library/copies.h"
#include "checkpoint/library/exchange.h"
#include "checkpoint/library/leftovers.h"
#include "checkpoint/rules/choice.h"
#include "checkpoint/rules/fetching.h"

namespace sluice::checkpoint {
namespace {

// Of the files that an argument names, those that the job has itself changed.
std::vector<std::string> outputs_among(const Inputs& inputs) {
  std::vector<std::string> names;
  for (const Input& each : inputs) {
    if (each.digest == Input::kOutput) names.push_back(each.name);
  }
  return names;
}

std::string list_of(std::vector<std::string> names) {
  constexpr std::size_t kMost = 4;
  if (names.size() > kMost) {
    names[kMost - 1] = fmt::format("{} more", names.size() - kMost + 1);
    names.resize(kMost);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

struct Marks {
  std::vector<Mark> finished;
  std::vector<Mark> ended;
  std::vector<Mark> outputs;
  std::vector<Mark> fresh_starts;
  bool awaits_an_exit = false;

  void read(const Shelf& shelf) {
    std::ranges::copy(shelf.marks(MarkKind::kFinished), std::back_inserter(finished));
    std::ranges::copy(shelf.marks(MarkKind::kOutput), std::back_inserter(outputs));
    std::ranges::copy(shelf.marks(MarkKind::kFresh), std::back_inserter(fresh_starts));
    std::ranges::copy(shelf.marks(MarkKind::kEnded), std::back_inserter(ended));
    awaits_an_exit |= shelf.awaits_an_exit();
  }
};

class Restore {
 public:
  Restore(Job& job, Sharing* sharing) : job_(job), team_(job.team), sharing_(sharing) {}

  void run() {
    gather_memories();
    find_shelves();
    gather_ledgers();
    gather_marks();
    const Choice choice = choose(evidence_);
    if (choice.candidates.empty()) insist_on_shared_folder();
    if (choice.candidates.empty() && choice.is_earlier_runs && !choice.discards_all)
      refuse_to_miss_a_moved_folder();
    if (choice.contested.is_checkpoint()) {
      refuse(fmt::format("{}; SLUICE_CHECKPOINT_RESUME={} resumes it", choice.refusal,
                         name_of(choice.contested)));
    }
    if (!choice.refusal.empty()) refuse(choice.refusal);
    make_room(choice);
    const Stamp newest = take_newest_whole(choice).value_or(Stamp{.lineage = new_lineage_});
    if (!newest.is_checkpoint()) insist_on_shared_folder();
    if (choice.is_earlier_runs) give_advice(choice, newest);
    const auto date = std::chrono::system_clock::now().time_since_epoch();
    const std::uint64_t epoch = team_.broadcast(
        epoch_above(choice.highest_epoch, date / std::chrono::milliseconds(1), draw_number()));
    begin_epoch({.epoch = epoch,
                 .newest = newest,
                 .ranks = team_.size(),
                 .attempt = evidence_.attempt,
                 .cost = choice.cost,
                 .run = evidence_.run,
                 .fresh_since = choice.discards_all ? epoch : choice.fresh_since,
                 .job = job_.identity.job,
                 .batch_job = evidence_.batch_job,
                 .follows_a_launch = choice.follows_a_launch},
                choice);
    keep_marks_of_outputs();
    remove_older_checkpoints();
    choose_holders(job_);
    // Pieces in the wrong place are second copies until then, but may take the room for new ones.
    const bool lacks_copies = newest.is_checkpoint() && !copy_again(job_, job_.holders).empty();
    remove_spare_pieces(newest);
    find_leftovers(job_, paths_);
    if (lacks_copies) let_leftovers_give_way(job_);
    if (lacks_copies) copy_again_or_say(job_, job_.holders);
  }

 private:
  [[noreturn]] void refuse(const std::string& cause) const {
    throw Refusal(fmt::format("{}; to start from nothing, {}", cause,
                              evidence_.wants_fresh_start && evidence_.batch_job.id != 0
                                  ? "submit it as a new job"
                                  : "run with SLUICE_CHECKPOINT_FRESH=1"));
  }

  void refuse_to_miss_a_moved_folder() const {
    Path moved;
    trouble_of([&] {
      if (team_.rank() != 0 || !shared_ || !evidence_.shared.empty()) return;
      moved = sharing_->reach([job = job_.id](const Shelf& there) {
        return folder_under_another_id(there.path().parent_path(), job);
      });
    });
    if (moved = team_.broadcast(moved.native()); moved.empty()) return;
    refuse(fmt::format("{} was written under another user id; to resume, put it in the place of {}",
                       moved.native(), sharing_->shelf().path().filename().native()));
  }

  void gather_memories() {
    std::vector<Memory> own;
    if (job_.is_first_on_machine() && job_.desk) {
      own.push_back({job_.desk->seated_since, job_.desk->ledger()});
    } else if (job_.is_first_on_machine() && job_.ledger.epoch != 0) {
      own.push_back({job_.ledger.attempt, job_.ledger});
    }
    evidence_ = {.ranks = team_.size(),
                 .attempt = job_.identity.attempt,
                 .run = job_.identity.run,
                 .wants_fresh_start = job_.settings.wants_fresh_start,
                 .wants_to_resume = job_.settings.wants_to_resume,
                 .insists_on = job_.settings.insists_on,
                 .batch_job = job_.identity.batch_job,
                 .memories = team_.gather(own),
                 .shares_every_commit = job_.shares_every_commit()};
  }

  // Earlier, this host may have had another place in the list. But a local node that was lost
  // stands for another host. Where the folder is on a file server, the other machines' shelves are
  // here too, and their locks may not be seen.
  void find_shelves() {
    paths_ = {job_.local.path()};
    std::vector<Path> others;
    team_.do_together([&] {
      const bool is_local_node = job_.desk && job_.desk->is_local_node;
      if (!job_.is_first_on_machine() || (is_local_node && evidence_.is_remembered())) return;
      others = shelves_beside(job_.local.path());
      std::erase_if(others,
                    [&](const Path& at) { return Shelf(at).has(MarkKind::kSeat, job_.seat); });
      if (evidence_.attempt != 0 || evidence_.is_remembered()) return;
      for (const Path& path : others) {
        if (Shelf(path).is_locked()) refuse_second_run(Shelf(path));
      }
    });
    team_.do_together([&] {
      for (const Path& path : others) {
        if (Shelf shelf(path); shelf.lock()) adopted_.push_back(std::move(shelf));
      }
    });
    struct Adoption {
      NodeId machine;
      std::array<char, NAME_MAX + 1> name;
    };
    std::vector<Adoption> own;
    for (const Shelf& shelf : adopted_) {
      own.push_back({job_.machine(), {}});
      shelf.path().filename().native().copy(own.back().name.data(), NAME_MAX);
    }
    for (const Adoption& each : team_.gather(own)) {
      if (each.machine == job_.machine())
        paths_.push_back(job_.local.path().parent_path() / each.name.data());
    }
  }

  // A job that is under way, or has its local copies, goes on without a shared folder that is out
  // of order.
  void use_shared_folder(FunctionRef<void()> work) {
    if (!sharing_) return;
    const std::string trouble = team_.first_trouble(trouble_of(work));
    if (trouble.empty() || !shared_trouble_.empty()) return;
    shared_trouble_ = trouble;
    if (!may_do_without_shared_folder_) insist_on_shared_folder();
    team_.say("the shared folder for checkpoints is out of order: " + trouble);
  }

  void insist_on_shared_folder() const {
    if (!shared_trouble_.empty() && !evidence_.is_remembered()) throw Refusal(shared_trouble_);
  }

  // The lock of a job that has been restarted may be a lost machine's.
  void claim_shared_folder() {
    const bool is_new_run = !evidence_.is_remembered();
    bool is_ours = true;
    use_shared_folder([&] { is_ours = sharing_->claim(is_new_run); });
    team_.do_together([&] {
      if (!is_ours && is_new_run && evidence_.attempt == 0) refuse_second_run(sharing_->shelf());
    });
  }

  void gather_ledgers() {
    bool has_damage = false;
    std::vector<Ledger> local;
    std::vector<Ledger> left;
    std::vector<Ledger> shared;
    on_each_shelf([&](const Shelf& shelf) {
      const Shelf::Ledgers found = shelf.ledgers();
      for (const Ledger& each : found.readable)
        (shelf.has(MarkKind::kLeft, {each.newest.lineage, each.run}) ? left : local)
            .push_back(each);
      has_damage |= found.has_damage;
    });
    evidence_.local = team_.gather(local);
    may_do_without_shared_folder_ =
        evidence_.is_remembered() || std::ranges::any_of(evidence_.local, [](const Ledger& each) {
          return each.newest.is_checkpoint();
        });
    claim_shared_folder();
    use_shared_folder([&] {
      if (!job_.is_first_on_machine()) return;
      sharing_->reach([](const Shelf& there) {
        check_call(access(there.path().c_str(), W_OK), "see rank 0's folder", there.path());
      });
      if (team_.rank() != 0) return;
      const Shelf::Ledgers found = sharing_->reach([](const Shelf& there) {
        Shelf::Ledgers all = there.ledgers();
        take_at_their_word(there, all.readable);
        return all;
      });
      shared = found.readable;
      has_damage |= found.has_damage;
      shared_.emplace(sharing_->shelf());
    });
    evidence_.left = team_.gather(left);
    evidence_.shared = team_.gather(shared);
    evidence_.has_damage = team_.any(has_damage);
    if (!evidence_.has_damage || !evidence_.local.empty() || evidence_.is_remembered()) return;
    // The checkpoints may have outlived all their ledgers, and one that is whole is a true state.
    on_each_shelf([&](const Shelf& shelf) { take_at_their_word(shelf, local); });
    evidence_.local = team_.gather(local);
  }

  static void take_at_their_word(const Shelf& shelf, std::vector<Ledger>& ledgers) {
    for (const Stamp& each : shelf.stamps())
      ledgers.push_back({.epoch = each.epoch, .newest = each});
  }

  Shelf jobs_folder() const { return Shelf(job_.local.path().parent_path()); }
  Mark launch_mark() const { return {evidence_.batch_job.id, evidence_.batch_job.turn}; }

  void gather_marks() {
    Marks own;
    trouble_of([&] {  // it has been told with the ledgers
      if (team_.rank() != 0 || !shared_) return;
      own = sharing_->reach([](const Shelf& there) {
        Marks found;
        found.read(there);
        return found;
      });
    });
    on_each_shelf([&](const Shelf& shelf) { own.read(shelf); });
    team_.do_together([&] {
      if (job_.is_first_on_machine()) own.read(jobs_folder());
    });
    evidence_.has_launch_mark = team_.any(job_.is_first_on_machine() &&
                                          jobs_folder().has(MarkKind::kLaunch, launch_mark()));
    outputs_ = team_.gather(own.outputs);
    for (const Mark& each : team_.gather(own.fresh_starts))
      evidence_.fresh_since = std::max(evidence_.fresh_since, each.number);
    evidence_.ended = team_.gather(own.ended);
    evidence_.finished = team_.gather(own.finished);
    if (team_.any(own.awaits_an_exit))
      std::erase_if(evidence_.finished,
                    [](const Mark& at) { return at.number == kLastEpochOfFormat1; });
    if (job_.identity.is_named && sharing_ && !evidence_.wants_fresh_start)
      evidence_.finished.clear();
  }

  void give_advice(const Choice& choice, const Stamp& newest) const {
    if (team_.rank() != 0 || newest.is_checkpoint()) return;
    if (const std::string why = why_from_nothing(choice); !why.empty())
      team_.say("this job starts from nothing; " + why);
  }

  std::string why_from_nothing(const Choice& choice) const {
    const Settings& settings = job_.settings;
    if (choice.left_behind.is_checkpoint()) {
      return fmt::format("checkpoint {} is only on machines that its job had left, and stays in {}",
                         choice.left_behind.number, job_.local.path().parent_path().native());
    }
    if (choice.has_finished_before) return "its last run finished, with exit code 0";
    if (sharing_ && sharing_->has_made_the_folder())
      return fmt::format("there was no {}", settings.shared.native());
    std::vector<Path> kin;
    trouble_of([&] {
      kin = folders_of_kin(settings.local, job_.id);
      if (!kin.empty() || !shared_) return;
      kin = sharing_->reach([job = job_.id](const Shelf& there) {
        return folders_of_kin(there.path().parent_path(), job);
      });
    });
    if (!kin.empty())
      return fmt::format("the checkpoint in {} is that of another command line", kin[0].native());
    if (settings.wants_fresh_start ||
        !(settings.wants_to_resume || settings.insists_on.is_checkpoint()))
      return "";
    return fmt::format("it has no checkpoint in {} on these machines{}", settings.local.native(),
                       sharing_ ? ", or in " + settings.shared.native() : "");
  }

  void on_each_shelf(FunctionRef<void(const Shelf&)> work) const {
    team_.do_together([&] {
      if (!job_.is_first_on_machine()) return;
      for (const Path& path : paths_) work(Shelf(path));
    });
  }

  // What is of no use may be what has filled the disk.
  void make_room(const Choice& choice) const {
    trouble_of([&] {
      for (const Path& path : paths_) Shelf(path).remove_used_files(job_.share());
    });
    on_each_shelf([&](const Shelf& shelf) {
      const std::vector<Ledger> own = shelf.ledgers().readable;
      shelf.remove_checkpoints(
          [&](const Stamp& at) { return may_delete_at_once(at, own, choice); });
      shelf.remove_lineages([&](std::uint64_t lineage, std::uint64_t epoch) {
        return may_delete_lineage(lineage, epoch, choice);
      });
    });
  }

  std::optional<Stamp> take_newest_whole(const Choice& choice) {
    std::string loss;
    for (const Stamp& stamp : choice.candidates) {
      has_fetched_ = false;
      const std::string missing = fetch(stamp);
      if (loss.empty()) loss = missing;
      if (!missing.empty()) continue;
      Inputs recorded = inputs_of(stamp);
      if (const std::string other = compare(choice, stamp, recorded); !other.empty()) {
        give_back(stamp);
        if (choice.left_behind.is_checkpoint()) return std::nullopt;
        refuse(
            fmt::format("checkpoint {} was written with other input, which "
                        "SLUICE_CHECKPOINT_RESUME={} would disregard: {}",
                        stamp.number, name_of(stamp), other));
      }
      tell_of(choice, stamp, loss);
      go_on_from(choice, stamp, std::move(recorded));
      return stamp;
    }
    if (choice.candidates.empty() || choice.left_behind.is_checkpoint()) return std::nullopt;
    insist_on_shared_folder();
    refuse(fmt::format("checkpoint {} is lost, since {}, and no older one is whole",
                       choice.candidates.front().number, loss));
  }

  Inputs inputs_of(const Stamp& stamp) const {
    Inputs inputs;
    team_.do_together([&] { inputs = job_.own_piece(stamp).read_manifest(team_.size()).inputs; });
    for (Input& each : inputs) {
      if (std::ranges::count(outputs_, Mark{stamp.lineage, key_of(each.name)}) != 0)
        each.digest = Input::kOutput;
    }
    return inputs;
  }

  // Returns what forbids this run to resume that checkpoint, or nothing. A restart always may.
  std::string compare(const Choice& choice, const Stamp& stamp, const Inputs& recorded) const {
    if (!choice.is_earlier_runs || stamp == evidence_.insists_on) return "";
    const std::vector<std::string> names = differences(recorded, job_.inputs.present());
    return team_.first_trouble(names.empty() ? "" : "it differs in " + list_of(names));
  }

  // Without a ledger beside it, the piece would stay for good.
  void give_back(const Stamp& stamp) const {
    if (has_fetched_) job_.own_piece(stamp).remove();
    check_mpi(MPI_Barrier(team_.comm()));
    rmdir(job_.own_piece(stamp).checkpoint.c_str());
  }

  void go_on_from(const Choice& choice, const Stamp& stamp, Inputs recorded) {
    const Inputs& present = job_.inputs.present();
    if (team_.any(recorded.empty())) {
      if (!choice.is_earlier_runs) return;
      return team_.say(fmt::format(
          "checkpoint {} has format 1, so nothing could be compared with this run's input",
          stamp.number));
    }
    const std::vector<std::string> outputs = outputs_among(recorded);
    Inputs compared = present;
    for (Input& each : compared) {  // a spare has its own copy of a file, with its own date
      if (!choice.is_earlier_runs && each.digest == Input::kUnread) each.digest = Input::kOutput;
    }
    const std::vector<std::string> changed = differences(recorded, compared);
    if (stamp == evidence_.insists_on) {
      std::set<std::string> read;
      for (const Input& each : std::exchange(recorded, present)) {
        if (each.was_read) read.insert(each.name);
      }
      for (Input& each : recorded) each.was_read = read.contains(each.name);
    }
    for (Input& each : recorded) {
      if (std::ranges::count(outputs, each.name) != 0) each.digest = Input::kOutput;
    }
    job_.inputs.go_on_from(std::move(recorded));
    if (const std::string names = team_.first_trouble(list_of(changed)); !names.empty())
      team_.say(fmt::format("checkpoint {} is resumed although these differ, for {}", stamp.number,
                            names));
    if (const std::string names = team_.first_trouble(list_of(outputs));
        !names.empty() && choice.is_earlier_runs)
      team_.say("what changed while the job ran is taken for its output, and not compared: " +
                names);
  }

  void tell_of(const Choice& choice, const Stamp& stamp, const std::string& loss) const {
    const Stamp& newest = choice.candidates.front();
    if (!loss.empty()) {
      team_.say(fmt::format("checkpoint {} is lost, since {}; going back to checkpoint {}{}",
                            newest.number, loss, stamp.number,
                            stamp.lineage == newest.lineage ? "" : " of another run"));
    } else if (choice.may_miss_newer) {
      team_.say(
          fmt::format("resuming from checkpoint {}; any later ones are lost with the "
                      "machines that this job no longer has",
                      stamp.number));
    } else if (choice.is_earlier_runs) {
      team_.say(
          fmt::format("resuming from checkpoint {} of an earlier run; {}", stamp.number,
                      evidence_.wants_fresh_start
                          ? "SLUICE_CHECKPOINT_FRESH=1 spares what a job wrote before its requeue"
                          : "SLUICE_CHECKPOINT_FRESH=1 would start from nothing"));
    }
    const auto rival =
        std::ranges::find_if(std::ranges::find(choice.candidates, stamp), choice.candidates.end(),
                             [&](const Stamp& each) {
                               return each.lineage != stamp.lineage || each.number > stamp.number;
                             });
    if (rival != choice.candidates.end()) {
      team_.say(
          fmt::format("checkpoint {} is passed over, since its run came before the one that "
                      "this job resumes",
                      rival->number));
    }
  }

  std::vector<Holding> gather_holdings(const Stamp& stamp) const {
    std::vector<Holding> own;
    const auto list = [&](const Shelf& shelf, NodeId machine, std::int32_t number) {
      trouble_of([&] {  // what cannot be listed cannot be had
        for (const PieceName& each : shelf.whole_pieces(stamp))
          own.push_back({each.rank, machine, number, each.form});
      });
    };
    for (std::size_t at = 0; job_.is_first_on_machine() && at < paths_.size(); ++at)
      list(Shelf(paths_[at]), job_.machine(), at);
    if (team_.rank() == 0 && shared_) {
      trouble_of([&] {
        for (const PieceName& each :
             sharing_->reach([stamp](const Shelf& there) { return there.whole_pieces(stamp); }))
          own.push_back({each.rank, kSharedFolder, 0, each.form});
      });
    }
    return team_.gather(own);
  }

  // Returns why the checkpoint cannot be had, or nothing.
  std::string fetch(const Stamp& stamp) {
    Fetching fetching(job_.layout, gather_holdings(stamp));
    while (true) {
      if (const std::optional<RankId> lost = fetching.lost_rank())
        return fmt::format("no whole copy of rank {}'s files is left", *lost);
      const std::vector<Fetch> round = fetching.round();
      if (round.empty()) return "";
      fetching.on_failed(team_.gather(carry_out(stamp, round)));
    }
  }

  // Returns the ranks whose pieces this one could not read.
  std::vector<RankId> carry_out(const Stamp& stamp, const std::vector<Fetch>& round) {
    std::vector<Outgoing> outgoing;
    std::vector<Incoming> incoming;
    std::vector<Outgoing> in_place;
    for (const auto& [from, reader, is_in_place] : round) {
      if (from.rank == team_.rank() && !is_in_place)
        incoming.push_back({job_.own_piece(stamp), reader});
      has_fetched_ |= from.rank == team_.rank() && !is_in_place;
      if (reader != team_.rank()) continue;
      const Piece piece = from.machine == kSharedFolder
                              ? sharing_->shelf().piece(stamp, from.rank, from.form)
                              : Shelf(paths_.at(from.shelf)).piece(stamp, from.rank, from.form);
      (is_in_place ? in_place : outgoing).push_back({piece, from.rank});
    }
    exchange(team_, outgoing, incoming);
    for (Outgoing& each : in_place) {
      each.trouble = trouble_of([&] { verify(each.piece, team_.size()); });
      outgoing.push_back(each);
    }
    team_.agree(first_trouble_in(incoming));  // a full disk is no reason to go back
    if (const std::string trouble = team_.first_trouble(first_trouble_in(outgoing));
        !trouble.empty())
      team_.say(fmt::format("a copy of checkpoint {} is of no use: {}", stamp.number, trouble));
    std::vector<RankId> failed;
    for (const Outgoing& each : outgoing) {
      if (!each.trouble.empty()) failed.push_back(each.to);
    }
    return failed;
  }

  void begin_epoch(const Ledger& ledger, const Choice& choice) {
    team_.do_together([&] { job_.draft(ledger); });
    team_.do_together([&] {
      job_.publish(ledger);
      if (!job_.is_first_on_machine()) return;
      if (evidence_.wants_fresh_start && evidence_.batch_job.id != 0) {
        jobs_folder().remove_marks(MarkKind::kLaunch,
                                   [&](const Mark& at) { return at != launch_mark(); });
        jobs_folder().put(MarkKind::kLaunch, launch_mark());
      }
      job_.local.remove_marks(MarkKind::kLeft,
                              [&](const Mark& at) { return at.number == ledger.run; });
    });
    use_shared_folder([&] { sharing_->begin_epoch(ledger, choice); });
    if (sharing_) sharing_->find_whole_ones();
  }

  void keep_marks_of_outputs() const {
    std::vector<Path> places{job_.local.path()};
    if (sharing_) places.push_back(sharing_->shelf().path());
    job_.inputs.keep_marks_with([places, lineage = job_.ledger.newest.lineage](std::uint64_t key,
                                                                               bool is_output) {
      for (const Path& place : places) {
        trouble_of([&] {
          Chore(place, std::chrono::seconds(2)).run([place, is_output, mark = Mark{lineage, key}] {
            if (is_output) return Shelf(place).put(MarkKind::kOutput, mark);
            Shelf(place).remove_marks(MarkKind::kOutput,
                                      [&](const Mark& at) { return at == mark; });
          });
        });
      }
    });
  }

  void remove_older_checkpoints() const {
    on_each_shelf([&](const Shelf& shelf) {
      shelf.remove_checkpoints(
          [&](const Stamp& each) { return may_delete_locally(each, job_.ledger); });
    });
  }

  // Those of ranks that have moved, and of holders that have changed.
  void remove_spare_pieces(const Stamp& stamp) const {
    team_.do_together([&] {
      if (!job_.is_first_on_machine()) return;
      for (const Shelf& shelf : adopted_) {
        shelf.remove_checkpoints([&](const Stamp& each) { return each == stamp; });
        if (shelf.stamps().empty()) shelf.remove();
      }
      for (const auto& [rank, form] : job_.local.whole_pieces(stamp)) {
        const bool has_keeper =
            rank < team_.size() && (form == Form::kFiles || !job_.holders.empty());
        if (!has_keeper || job_.layout.machine_of(
                               form == Form::kFiles ? rank : job_.holders[rank]) != job_.machine())
          job_.local.piece(stamp, rank, form).remove();
      }
    });
  }

  Job& job_;
  const Team& team_;
  Sharing* const sharing_;
  Evidence evidence_;
  std::vector<Shelf> adopted_;  // only the machine's first rank has them, and their locks
  std::vector<Path> paths_;     // of all this machine's shelves, its own first
  std::optional<Shelf> shared_;
  std::vector<Mark> outputs_;
  bool has_fetched_ = false;  // this rank's piece was not in its place
  const std::uint64_t new_lineage_ = team_.broadcast(draw_number());
  std::string shared_trouble_;
  bool may_do_without_shared_folder_ = false;
};

}  // namespace

void restore(Job& job, Sharing* sharing) { Restore(job, sharing).run(); }

}  // namespace sluice::checkpoint
