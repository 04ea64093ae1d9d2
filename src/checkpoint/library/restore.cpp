#include "checkpoint/library/restore.h"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/library/copies.h"
#include "checkpoint/library/exchange.h"
#include "checkpoint/rules/choice.h"
#include "checkpoint/rules/fetching.h"

namespace sluice::checkpoint {
namespace {

// The date, so that a machine which comes back from an earlier run is outranked as well.
std::uint64_t epoch_above(std::uint64_t highest) {
  const auto date = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(highest + 1, date / std::chrono::milliseconds(1));
}

class Restore {
 public:
  Restore(Job& job, Sharing* sharing) : job_(job), team_(job.team), sharing_(sharing) {}

  void run() {
    gather_memories();
    find_shelves();
    gather_ledgers();
    gather_marks();
    const Choice choice = choose(evidence_);
    if (!choice.refusal.empty()) refuse(choice.refusal);
    remove_drafts(choice);
    const Stamp newest = choice.candidates.empty()
                             ? Stamp{.lineage = team_.broadcast(draw_number())}
                             : fetch_newest_whole(choice);
    if (choice.is_earlier_runs) give_advice(choice, newest);
    const std::uint64_t epoch = team_.broadcast(epoch_above(choice.highest_epoch));
    begin_epoch({.epoch = epoch,
                 .newest = newest,
                 .ranks = team_.size(),
                 .attempt = evidence_.attempt,
                 .cost = choice.cost,
                 .run = evidence_.run,
                 .fresh_since = evidence_.wants_fresh_start && choice.is_earlier_runs
                                    ? epoch
                                    : choice.fresh_since});
    remove_other_checkpoints();
    choose_holders(job_);
    // Pieces in the wrong place are second copies until then, but may take the room for new ones.
    const bool lacks_copies = newest.is_checkpoint() && !copy_again(job_, job_.holders).empty();
    remove_spare_pieces(newest);
    if (lacks_copies) copy_again_or_say(job_, job_.holders);
  }

 private:
  [[noreturn]] void refuse(const std::string& cause) const {
    throw Refusal(
        fmt::format("{}; to start from nothing, run with SLUICE_CHECKPOINT_FRESH=1", cause));
  }

  void gather_memories() {
    std::vector<Memory> own;
    if (job_.is_first_on_machine() && job_.desk) {
      own.push_back({job_.desk->seated_since, job_.desk->ledger()});
    } else if (job_.is_first_on_machine() && job_.ledger.epoch != 0) {
      own.push_back({job_.ledger.attempt, job_.ledger});
    }
    evidence_ = {.ranks = team_.size(),
                 .attempt = static_cast<std::int32_t>(
                     team_.broadcast(number_in(variable("SLUICE_ATTEMPT")).value_or(0))),
                 .run = job_.settings.run,
                 .wants_fresh_start = job_.settings.wants_fresh_start,
                 .wants_to_resume = job_.settings.wants_to_resume,
                 .memories = team_.gather(own),
                 .shares_every_commit = job_.shares_every_commit()};
  }

  // In an earlier run this host may have had another place in the list.
  void find_shelves() {
    paths_ = {job_.local.path()};
    team_.do_together([&] {
      if (!job_.is_first_on_machine() || evidence_.is_remembered()) return;
      for (const Path& path : shelves_beside(job_.local.path())) {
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

  // A job that is under way goes on without a shared folder that is out of order.
  void use_shared_folder(FunctionRef<void()> work) {
    if (!sharing_) return;
    const std::string trouble = team_.first_trouble(trouble_of(work));
    if (trouble.empty()) return;
    if (!evidence_.is_remembered()) throw Refusal(trouble);
    if (std::exchange(has_told_of_shared_folder_, true)) return;
    team_.say("the shared folder for checkpoints is out of order: " + trouble);
  }

  void gather_ledgers() {
    bool has_damage = false;
    const auto read = [&](const Shelf& shelf, std::vector<Ledger>& into) {
      const Shelf::Ledgers found = shelf.ledgers();
      into.insert(into.end(), found.readable.begin(), found.readable.end());
      has_damage |= found.has_damage;
    };
    std::vector<Ledger> local;
    std::vector<Ledger> shared;
    on_each_shelf([&](const Shelf& shelf) { read(shelf, local); });
    use_shared_folder([&] { sharing_->claim(!evidence_.is_remembered()); });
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
    evidence_.local = team_.gather(local);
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

  std::vector<Shelf> places_of_marks() const {
    std::vector<Shelf> places;
    if (job_.is_first_on_machine()) places.emplace_back(job_.local.path().parent_path());
    if (team_.rank() == 0 && shared_) places.emplace_back(shared_->path());
    return places;
  }

  void gather_marks() {
    std::vector<std::uint64_t> finished;
    bool has_a_rank_failed = false;
    trouble_of([&] {  // it has been told with the ledgers
      for (const Shelf& place : places_of_marks()) {
        has_a_rank_failed |= place.awaits_an_exit();
        std::ranges::copy(place.finished_lineages(), std::back_inserter(finished));
      }
    });
    evidence_.finished = team_.gather(finished);
    if (team_.any(has_a_rank_failed) || (job_.settings.is_named && sharing_))
      evidence_.finished.clear();
  }

  void give_advice(const Choice& choice, const Stamp& newest) const {
    if (team_.rank() != 0 || newest.is_checkpoint()) return;
    std::string why;
    trouble_of([&] {
      std::vector<Path> kin = folders_of_kin(job_.settings.local, job_.id);
      if (kin.empty() && shared_) kin = folders_of_kin(job_.settings.shared, job_.id);
      if (!kin.empty())
        why = fmt::format("the checkpoint in {} is that of another command line", kin[0].native());
    });
    if (sharing_ && sharing_->has_made_the_folder())
      why = fmt::format("there was no {}", job_.settings.shared.native());
    if (choice.has_finished_before) why = "its last run finished, with exit code 0";
    if (!why.empty()) team_.say("this job starts from nothing; " + why);
  }

  void on_each_shelf(FunctionRef<void(const Shelf&)> work) const {
    team_.do_together([&] {
      if (!job_.is_first_on_machine()) return;
      for (const Path& path : paths_) work(Shelf(path));
    });
  }

  // They may be what has filled the disk.
  void remove_drafts(const Choice& choice) const {
    trouble_of([&] {
      for (const Path& path : paths_) Shelf(path).remove_used_files(job_.share());
    });
    on_each_shelf([&](const Shelf& shelf) {
      if (choice.candidates.empty() || choice.may_miss_newer) return;
      const Stamp& newest = choice.candidates.front();
      shelf.remove_checkpoints([&](const Stamp& each) {
        return each.lineage == newest.lineage && each > newest &&
               each.epoch <= choice.highest_epoch;
      });
    });
  }

  Stamp fetch_newest_whole(const Choice& choice) {
    const std::uint64_t newest = choice.candidates.front().number;
    std::string loss;
    for (const Stamp& stamp : choice.candidates) {
      const std::string missing = fetch(stamp);
      if (loss.empty()) loss = missing;
      if (!missing.empty()) continue;
      tell_of(choice, stamp, loss);
      return stamp;
    }
    refuse(fmt::format("checkpoint {} is lost, since {}, and no older one is whole", newest, loss));
  }

  void tell_of(const Choice& choice, const Stamp& stamp, const std::string& loss) const {
    const Stamp& newest = choice.candidates.front();
    if (!loss.empty()) {
      team_.say(fmt::format("checkpoint {} is lost, since {}; going back to checkpoint {}{}",
                            newest.number, loss, stamp.number,
                            stamp.lineage == newest.lineage ? "" : " of another run"));
    } else if (choice.may_miss_newer || (choice.is_earlier_runs && evidence_.local.empty())) {
      team_.say(
          fmt::format("resuming from checkpoint {}; any later ones are lost with the "
                      "machines that this job no longer has",
                      stamp.number));
    } else if (choice.is_earlier_runs) {
      team_.say(
          fmt::format("resuming from checkpoint {} of an earlier run; "
                      "SLUICE_CHECKPOINT_FRESH=1 would start from nothing",
                      stamp.number));
    }
    const auto rival = std::ranges::find_if(
        choice.candidates, [&](const Stamp& each) { return each.lineage != newest.lineage; });
    if (rival != choice.candidates.end() && stamp.lineage == newest.lineage) {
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
    if (team_.rank() == 0 && shared_) list(*shared_, kSharedFolder, 0);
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

  void begin_epoch(const Ledger& ledger) {
    team_.do_together([&] { job_.draft(ledger); });
    team_.do_together([&] { job_.publish(ledger); });
    trouble_of([&] {
      for (const Shelf& place : places_of_marks()) place.withdraw_mark(ledger.newest.lineage);
    });
    use_shared_folder([&] { sharing_->begin_epoch(ledger, evidence_.finished); });
    if (sharing_) sharing_->find_whole_ones();
  }

  void remove_other_checkpoints() const {
    on_each_shelf([&](const Shelf& shelf) {
      shelf.remove_checkpoints(
          [&](const Stamp& each) { return may_delete_locally(each, job_.ledger); });
    });
  }

  // Those of ranks that have moved, and of holders that have changed.
  void remove_spare_pieces(const Stamp& stamp) const {
    team_.do_together([&] {
      if (!job_.is_first_on_machine()) return;
      for (const Shelf& shelf : adopted_) shelf.remove();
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
  bool has_told_of_shared_folder_ = false;
};

}  // namespace

void restore(Job& job, Sharing* sharing) { Restore(job, sharing).run(); }

}  // namespace sluice::checkpoint
