// Interrupts and what becomes of children, as events on the loop.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "os/event_loop.h"

namespace sluice::launch {

// A signal that counts as SIGTERM, unless the process has had an interrupt already. It is for
// passing on a SIGTERM that the scheduler may have sent to everybody.
int relayed_sigterm();
// The like for SIGUSR1 or SIGUSR2. It counts as one with a plain one at about the same time.
int relayed_user_signal(int signal);

// Whatever we adopt counts as the job's. But after `helper & exec sluice run`, or as the first
// process of a container, we would adopt strangers. There this returns in a new process. The old
// one keeps the strangers, passes signals on, and exits as the new one does.
void leave_strangers_behind();

struct EndedChild {
  pid_t pid;
  int wait_status;
  std::string name;
  pid_t group;
  bool expected_sigterm;
};
std::optional<EndedChild> collect_if_ended(pid_t child);

// SIGUSR1 and SIGUSR2 are meant for the ranks. Until there are any, they must not end this process.
// They wait for a SignalWatch.
void hold_user_signals();

// For a child, before its exec. Where a scheduler announces the end by other signals than SIGTERM,
// the child ignores those unless it sets a handler, and so lives to get our SIGTERM.
void leave_schedulers_signals_to_us();

// A write to a pipe without a reader, or beyond the limit on a file's size, then fails with an
// error and does not end this process.
void hold_write_signals();

// From here on, the signals wait for a SignalWatch, in this process and in those that it forks.
void hold_signals();

// For a process that has no more use for its loop. Returns the signal, or 0 if none came.
int wait_for_interrupt(Duration timeout);

bool has_had_an_interrupt();
// Whether this process's interrupts so far are just one SIGTERM, which asks for no haste.
bool has_had_only_a_sigterm();
inline bool is_user_in_a_hurry() { return has_had_an_interrupt() && !has_had_only_a_sigterm(); }
// Makes that SIGTERM pending again, and still the first, for whoever waits for interrupts next.
void put_back_the_sigterm();
// Whether any SIGTERM so far was relayed, and whether a SignalWatch has had one from our parent.
bool has_had_relayed_sigterm();
bool has_had_parents_sigterm();

// Call hold_signals() first. A process has one of these at a time, because it reaps every child.
// The handlers run from the loop or from poll(), never in a signal handler, so they may do
// anything.
//
// An interrupt that closely follows one of its own kind is dropped, since it is the same request:
// Slurm and timeout(1) both send SIGTERM twice. So is the SIGHUP that systemd sends with SIGTERM.
//
// A scheduler's word for the job's end counts as SIGTERM: LSF's SIGINT, and salloc's SIGHUP.
class SignalWatch {
 public:
  struct Handlers {
    std::function<void(int signal)> on_interrupt;  // SIGINT, SIGTERM or SIGHUP
    std::function<void(const EndedChild&)> on_child_exited;
    std::function<void(pid_t child, bool is_stopped)> on_child_stopped_or_continued;  // optional
    std::function<void(int signal)> on_user_signal;  // SIGUSR1 or SIGUSR2; optional
  };

  SignalWatch(os::EventLoop& loop, Handlers handlers);
  ~SignalWatch() { loop_.remove(signals_.get()); }

  // Runs the handlers for all that has happened by now. The loop calls it too.
  void poll();
  void take_signals();  // only those, and no news of children

 private:
  os::EventLoop& loop_;
  Handlers handlers_;
  os::FileDescriptor signals_;
};

}  // namespace sluice::launch
