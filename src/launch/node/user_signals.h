// Passes SIGUSR1 and SIGUSR2 on to one machine's ranks, and never to a wrapper that would die of
// it.
//
// Which process is a rank's MPI program is known only when the job has started. An earlier signal
// goes to the process that we started if that has asked for it. Otherwise it is kept for the
// program, until that would neither die of it nor ignore it. A signal counts as delivered only once
// each of its recipients has run.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <set>
#include <span>

#include "base/types.h"
#include "os/clock.h"
#include "os/process_state.h"

namespace sluice::launch {

class UserSignals {
 public:
  struct Recipient {
    pid_t child;    // the process that we started
    pid_t program;  // the child, as far as we know, or its program; 0 if that has exited
  };

  void pass_on(int signal, std::span<const Recipient> ranks);
  void on_job_started();
  void on_job_failed();
  // It hears of each kept signal, once some program here has been ready for it.
  void tell_of_takers(std::function<void(int signal)> listener) { on_taken_ = std::move(listener); }

  // Call advance() when it is due.
  Time deadline() const { return next_look_; }
  bool is_due() const { return next_look_ != kNever && os::now() >= next_look_; }
  void advance(std::span<const Recipient> ranks);
  std::set<int> undelivered() const;  // no process has had these, or some rank could not act
  // Kept only for programs that ignore them. Those may still be loading, or leave it to other
  // ranks.
  std::set<int> ignored() const;

 private:
  using Delivery = std::pair<int, pid_t>;
  using Looks = std::map<Delivery, int>;

  struct Kept {
    std::set<pid_t> signalled;   // before the start
    std::set<pid_t> served;      // the children whose programs have had it
    std::map<pid_t, bool> owed;  // by child, with whether its program was last seen to ignore it

    bool is_only_ignored() const;
  };

  void send(int signal, pid_t process);
  void deliver_kept(std::span<const Recipient> ranks);
  bool is_ready_for(const Delivery& delivery, const os::ProcessState& state,
                    const Looks& held_before);
  void look_at_recipients();

  std::set<Delivery> unconfirmed_;
  std::set<Delivery> stuck_;  // when the recipient was last seen alive
  Looks held_back_;           // for how many in a row a kept signal has been blocked or awaited
  std::map<int, Kept> kept_;
  std::function<void(int)> on_taken_;
  bool has_failed_ = false;
  Time started_at_ = kNever;
  Time next_look_ = kNever;
};

}  // namespace sluice::launch
