// Sees to it that nothing started from this process outlives it.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

#include "base/types.h"

namespace sluice::launch {

// Kills and collects it, unless it has been collected already.
void dismiss_child(pid_t child);

// A child that is no part of the job, so that nobody waits for it or judges its end. Whoever
// collects it sets 0.
void set_own_helper(pid_t child);
bool is_own_helper(pid_t child);

// Whether abandon_the_stuck() has ever found one. It still holds the pipes of its output.
bool has_abandoned_a_process();

// Make one before starting any process of the job. From then on, orphans further down become
// children of this process, however they detach themselves. kill_all() and the destructor block, so
// they are for when the job is over.
class Descendants {
 public:
  // Children that exist already are not the job's, and are left alone.
  Descendants();
  ~Descendants() { kill_all(); }

  // Our children, some of which may have ended.
  std::vector<pid_t> of_first_generation() const;
  bool any_left() const { return !of_first_generation().empty(); }
  // SIGKILL would cut a core dump short, so a process that is writing one is left to finish,
  // unless the user has run out of patience.
  bool must_spare(pid_t process) const;
  void stop_sparing_core_dumps() { spares_core_dumps_ = false; }
  // Does not wait. Their own children become ours, and are for the next call.
  void kill_first_generation();
  // SIGKILL does not end a process that waits in the kernel, as for a hung file system. It never
  // runs its program again. If nothing else has been left for this long, such children count no
  // more. Returns a line for the user about them, or nothing.
  static constexpr Duration kTimeToDie = std::chrono::seconds(30);
  std::string abandon_the_stuck(Duration patience = kTimeToDie);
  // Returns when they are gone, stopped ones too. An interrupt ends the wait for core dumps.
  // The result is that of abandon_the_stuck().
  std::string kill_all();

 private:
  std::set<pid_t> spared_;
  bool spares_core_dumps_ = true;
  std::vector<pid_t> killed_;  // by the latest kill_first_generation()
  Time killed_at_{};
};

}  // namespace sluice::launch
