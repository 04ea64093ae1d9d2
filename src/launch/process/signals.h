// Interrupts and the exits of children, as events on the loop.
#pragma once

#include <functional>

#include "os/event_loop.h"

namespace sluice::launch {

// From here on, the signals wait for a SignalWatch, in this process and in those that it forks.
void hold_signals();

class SignalWatch {
 public:
  struct Handlers {
    std::function<void(int signal)> on_interrupt;  // SIGINT, SIGTERM or SIGHUP
    std::function<void(pid_t child, int wait_status)> on_child_exited;
  };

  SignalWatch(os::EventLoop& loop, Handlers handlers);
  ~SignalWatch() { loop_.remove(signals_.get()); }

 private:
  void on_readable();

  os::EventLoop& loop_;
  Handlers handlers_;
  os::FileDescriptor signals_;
};

}  // namespace sluice::launch
