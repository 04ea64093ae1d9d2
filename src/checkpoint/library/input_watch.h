// This rank's inputs: its program, its arguments and the files that they name.
//
// An argument may as well name the job's output or log, and we cannot always tell who has changed a
// file. It counts as an output once a rank has opened it only for writing, or it has been changed
// on one of the job's machines. But one that was read there first stays an input, unless a rank is
// known to have changed it. So does any that was read, and was unchanged at the first commit.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "checkpoint/library/identity.h"
#include "checkpoint/library/named_files.h"

namespace sluice::checkpoint {

// It must not be destroyed once it has a marker, since a thread then uses it.
class InputWatch {
 public:
  // Notes beside the checkpoints that the file with this key has become an output, or is none.
  using Marker = std::function<void(std::uint64_t key, bool is_output)>;

  // It is collective.
  InputWatch(const Team& team, const Identity& identity, bool is_under_sluice_run, NodeId machine,
             bool is_resuming_in_a_restart);

  // As this run found them.
  const Inputs& present() const { return present_; }
  // For the next checkpoint. It is collective, and looks at the files again.
  const Inputs& record();
  // For a job that resumes, so that each rerun is compared with the run that started from nothing.
  void go_on_from(Inputs recorded);

  // Most programs write their result after their last commit, and may be killed as they do. A rerun
  // must not take that for an input which has changed.
  void keep_marks_with(Marker marker);
  void update_marks();

 private:
  // That a file is an output.
  struct Claim {
    std::uint64_t key;
    NodeId machine;
    std::int32_t is_presumed;  // from its change alone, which that machine's watcher may explain
  };

  void share_watches();
  std::set<std::uint64_t> find_edits_since_reading() const;
  void agree_on_outputs();
  void agree_on_inputs();
  std::vector<std::uint64_t> find_changed(const std::vector<NamedFile*>& files);
  // Of the files that nobody watches, it looks at this rank's share.
  std::vector<Claim> find_outputs(Group group);
  bool can_refute(const Claim& claim) const;
  void follow_events();

  const Team& team_;
  const NodeId machine_;
  Inputs present_;
  Inputs record_;
  Group group_;
  bool has_recorded_ = false;

  std::mutex mutex_;              // for the rest, and the events
  std::vector<NamedFile> files_;  // that are not known to be outputs
  std::set<std::uint64_t> outputs_;
  std::set<std::uint64_t> marked_;
  Marker marker_;
  bool is_server_silent_ = false;
};

}  // namespace sluice::checkpoint
