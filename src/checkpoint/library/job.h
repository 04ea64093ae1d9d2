// Who the ranks are, where they keep their checkpoints, and which is the newest.
#pragma once

#include "checkpoint/library/input_watch.h"
#include "checkpoint/library/settings.h"
#include "checkpoint/rules/placement.h"
#include "checkpoint/store/desk.h"
#include "checkpoint/store/shelf.h"

namespace sluice::checkpoint {

[[noreturn]] void refuse_second_run(const Shelf& locked);

class Job {
 public:
  explicit Job(const Team& team);  // collective

  NodeId machine() const { return layout.machine_of(team.rank()); }
  NodeId machines() const { return layout.machines().size(); }
  bool shares_every_commit() const { return machines() == 1 || settings.share_every == 0; }
  // It alone writes its machine's ledger and desk.
  bool is_first_on_machine() const { return first_on_machine_ == team.rank(); }
  Share share() const;
  Piece own_piece(const Stamp& stamp) const {
    return local.piece(stamp, team.rank(), Form::kFiles);
  }

  // The two halves of noting a ledger. Between them the ranks agree that all have done the first.
  void draft(const Ledger& next) const;
  void publish(const Ledger& next);

 private:
  Layout find_layout() const;
  std::uint64_t agree_on_job() const;
  bool has_folder_of_format_1() const;
  Shelf open_own_shelf() const;

  const RankId first_on_machine_;

 public:
  const Team& team;
  Desk* const desk;  // null under another launcher
  const bool is_under_sluice_run;
  const Settings settings;
  const Identity identity;
  const Layout layout;
  const std::uint64_t id;
  const Mark seat;  // it is in the shelves of all this attempt's machines
  const Shelf local;
  InputWatch inputs;
  Ledger ledger;
  std::vector<std::pair<Path, Ledger>> leftovers;  // by their shelves; see leftovers.h
  bool has_leftovers = false;                      // on any machine
  std::vector<RankId> holders;                     // see copies.h
};

}  // namespace sluice::checkpoint
