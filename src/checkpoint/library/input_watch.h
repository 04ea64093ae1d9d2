// This rank's inputs: its program, its arguments and the files that they name.
//
// An argument may as well name the job's output or log. So a file that changes while the job runs,
// or that a rank has opened only for writing, counts as an output from then on.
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
  bool is_program = false;     // and so never an output
  std::optional<State> state;  // as the program was loaded; none if its server has not answered
};

class InputWatch {
 public:
  InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run);  // collective

  // As this run found them.
  const Inputs& present() const { return present_; }
  // For the next checkpoint. It is collective, and looks at the files again.
  const Inputs& record();
  // For a job that resumes, so that each rerun is compared with the run that started from nothing.
  void go_on_from(Inputs recorded);
  // The keys of files that have become outputs since the last look. It is not collective.
  std::vector<std::uint64_t> find_new_outputs();

 private:
  void agree_on_outputs(const std::vector<std::uint64_t>& own);
  std::vector<std::uint64_t> fingerprints() const;

  const Team& team_;
  std::vector<NamedFile> files_;  // that are not known to be outputs
  std::set<std::uint64_t> outputs_;
  Inputs present_;
  Inputs record_;
};

std::uint64_t key_of(const std::string& name_of_input);
bool may_become_an_output(const std::string& name_of_input);

}  // namespace sluice::checkpoint
