// This rank's inputs: its program, its arguments and the files that they name.
//
// An argument may as well name the job's output or log, and nothing tells us who has changed a
// file. It counts as an output once a rank has opened it only for writing, or it has been changed
// on one of the job's machines. But one that was read there, and was unchanged at the first commit,
// stays an input.
#pragma once

#include <optional>
#include <set>

#include "checkpoint/library/identity.h"
#include "checkpoint/store/files.h"

namespace sluice::checkpoint {

struct NamedFile {
  struct State {
    bool exists = false;
    std::uint64_t size = 0;
    std::int64_t date = 0;

    bool operator==(const State&) const = default;
  };

  std::string name;  // of its Input
  Path path;
  bool is_program = false;
  bool is_input = false;               // and so never an output
  bool is_watched_by_another = false;  // rank of this machine
  std::optional<State> state;  // as the program was loaded; none if its server has not answered
};

class InputWatch {
 public:
  // It is collective.
  InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run, NodeId machine);

  // As this run found them.
  const Inputs& present() const { return present_; }
  // For the next checkpoint. It is collective, and looks at the files again.
  const Inputs& record();
  // For a job that resumes, so that each rerun is compared with the run that started from nothing.
  void go_on_from(Inputs recorded);
  // These are not collective. The first is quick, and may miss some.
  bool may_have_new_outputs();
  // The keys of the files that have become outputs since the last look.
  std::vector<std::uint64_t> find_new_outputs();

 private:
  void share_watches(NodeId machine);
  void agree_on_outputs();
  void agree_on_inputs();
  std::vector<std::uint64_t> fingerprints() const;

  const Team& team_;
  std::vector<NamedFile> files_;  // that are not known to be outputs
  std::set<std::uint64_t> outputs_;
  std::vector<std::uint64_t> untold_outputs_;
  bool has_recorded_ = false;
  Inputs present_;
  Inputs record_;
};

std::uint64_t key_of(const std::string& name_of_input);

}  // namespace sluice::checkpoint
