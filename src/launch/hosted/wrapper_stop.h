// Keeps a wrapper from exiting before the agent has heard that the machine's last rank is dead.
#pragma once

#include <csignal>

#include "launch/process/pipe.h"
#include "os/local_socket.h"

namespace sluice::launch {

// The kernel stops the wrapper as the last rank closes the tether (see rank_lines.h). A dying
// process closes its files before its parent can learn of its death. In a sound job the stop is
// called off first, so that no signal is ever sent.
class WrapperStop {
 public:
  WrapperStop(const os::FileDescriptor& tether, pid_t wrapper) : tether_(open_reader_anew(tether)) {
    os::checked(tether_.get(), "watching a rank's wrapper");
    signal_at_hang_up(tether_, wrapper, SIGSTOP);
  }

  // Returns whether the wrapper has been stopped already.
  bool call_off() const {
    fcntl(tether_.get(), F_SETFL, O_NONBLOCK);
    return os::wait_for_input(tether_.get(), Time{});
  }

 private:
  os::FileDescriptor tether_;
};

}  // namespace sluice::launch
