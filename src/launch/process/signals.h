// Interrupts and what becomes of children, as events on the loop.
#pragma once

#include <functional>

#include "os/event_loop.h"

namespace sluice::launch {

// From here on, the signals wait for a SignalWatch, in this process and in those that it forks.
void hold_signals();

// For a process that has no more use for its loop. False if the time passed without one.
bool wait_for_interrupt(Duration patience);

class SignalWatch {
 public:
  struct Handlers {
    std::function<void(int signal)> on_interrupt;  // SIGINT, SIGTERM or SIGHUP
    std::function<void(pid_t child, int wait_status)> on_child_exited;
    std::function<void(pid_t child, bool is_stopped)> on_child_stopped_or_continued;  // optional
  };

  SignalWatch(os::EventLoop& loop, Handlers handlers);
  ~SignalWatch() { loop_.remove(signals_.get()); }

  // Runs the handlers for all that has happened by now. The loop calls it too.
  void poll();

 private:
  os::EventLoop& loop_;
  Handlers handlers_;
  os::FileDescriptor signals_;
};

}  // namespace sluice::launch
