// Finds out what this machine has of the job's checkpoints, for its keeper's account.
//
// The desk names the shelf once ranks have restored here. A spare at a rerun and a keeper that is
// started afresh have no such word. So each keeper leaves a label on its shelf, by which a later
// one of the same job finds it.
#pragma once

#include "launch/run_options.h"
#include "protocol/job/copies.h"

namespace sluice::launch {

class OwnCopies {
 public:
  OwnCopies(const RunOptions& options, KeeperId keeper);

  const Copies& found() const { return found_; }
  // While ranks run. True if there is more news than a further commit to the same places.
  bool glance();
  void look();  // once they have ended

 private:
  void find_labelled_shelves(const RunOptions& options, KeeperId keeper);

  const std::string label_;
  Copies found_;
  Time next_glance_{};
};

}  // namespace sluice::launch
