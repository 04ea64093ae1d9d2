// What the ranks leave behind, such as the filter in `./program > >(gzip > out.gz)`, or an upload
// that a wrapper has started in the background.
//
// No shell waits for such a process, and nothing tells work that matters from a forgotten monitor.
// So a rank is its whole tree of processes: all of it is waited for, and all of it must end well.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "launch/output/console.h"
#include "launch/process/descendants.h"
#include "launch/process/signals.h"
#include "protocol/job/outcome.h"

namespace sluice::launch {

class Leftovers {
 public:
  // For each child that we have adopted, whenever it ends.
  void on_exited(const EndedChild& orphan);

  // These two are for when the ranks have exited. This one is true while some child is left and
  // the deadline has not come. It does not block.
  bool are_awaited(const Descendants& descendants, Console& console, Time deadline);
  // Collects our children while they are awaited, or until an interrupt. Returns that, or 0.
  int wait(const Descendants& descendants, Console& console, Time deadline);

  // Why the job is no success, given the signals that it has had. What still runs counts as killed.
  std::optional<Outcome> failure(const Descendants& descendants,
                                 const std::set<int>& jobs_signals) const;

 private:
  std::optional<EndedChild> failed_;
  std::optional<EndedChild> terminated_;  // which is how a wrapper stops its helpers
  std::optional<Time> tell_of_wait_at_;
};

}  // namespace sluice::launch
