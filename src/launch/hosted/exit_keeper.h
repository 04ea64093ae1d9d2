// Under srun, keeps one wrapper from exiting with 0 from the start of the job to its end.
#pragma once

#include <sys/types.h>

#include "base/types.h"
#include "os/file_descriptor.h"
#include "pmi/client.h"

namespace sluice::launch {

// Slurm listens only while a task is left, and if all ranks are killed at once, their wrappers may
// be gone before an agent hears of it. The agents may be what is killed. So this is a process of
// its own, the agent's child. If the agent dies, it aborts the job once `patience` is over, unless
// the wrapper has failed by itself.
class ExitKeeper {
 public:
  // Throws std::system_error if no process can be made.
  ExitKeeper(const pmi::Client& launcher, pid_t wrapper, Duration patience);
  ExitKeeper(const ExitKeeper&) = delete;
  ExitKeeper& operator=(const ExitKeeper&) = delete;
  ~ExitKeeper();  // lets the wrapper go

  bool has_trapped_it() const { return has_trapped_it_; }  // see exit_trap.h

 private:
  pid_t process_ = 0;
  os::FileDescriptor line_;  // its closing shows the agent's death
  bool has_trapped_it_ = false;
};

}  // namespace sluice::launch
