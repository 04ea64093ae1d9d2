// A rank's socket to an agent that is not its parent. Each sees the other's death on it. After
// MPI_Init only the watchdog uses it.
#pragma once

#include <memory>

#include "base/types.h"
#include "os/kept_descriptor.h"
#include "rank/hosted/helper_processes.h"

namespace sluice {

class AgentLine {
 public:
  enum class State : std::uint8_t { kOpen, kFinished, kBroken };

  AgentLine(os::FileDescriptor socket, os::FileDescriptor tether, pid_t agent,
            std::unique_ptr<GuardCommand> guard);

  int descriptor() const { return socket_.get(); }
  // It only has to stay open for as long as the line does; see launch/hosted/rank_lines.h.
  int tether() const { return tether_.get(); }
  State state() const;
  // Nobody else would end an agent that has stopped. A guard then takes its place, if our wrapper
  // could hide the failure.
  void kill_agent() const;
  // Tells the agent that this rank is done, and waits a while for the agent to end too.
  State take_leave(Duration timeout) const;
  // After that: the exit code of a job that a shutdown or the time limit has cut short, or else 0.
  int code_if_cut_short() const;

 private:
  // Nothing while the line is open, and 0 if it has broken.
  std::optional<char> last_word() const;

  os::KeptDescriptor socket_;
  os::KeptDescriptor tether_;
  pid_t agent_;
  std::unique_ptr<GuardCommand> guard_;  // null where none is needed
};

}  // namespace sluice
