// Under srun, keeps one wrapper from exiting with 0 after a failure that no agent can act on in
// time.
#pragma once

#include <sys/types.h>

#include "base/types.h"
#include "os/file_descriptor.h"
#include "pmi/client.h"

namespace sluice::launch {

// Slurm listens only while a task is left, and if all ranks are killed at once, their wrappers may
// be gone before an agent hears of it. The agents may be what is killed. So this is a process of
// its own, the agent's child, which traps the wrapper as it wakes from the death of its `rank`
// (exit_trap.h). If the agent dies, it aborts the job once `patience` is over, unless
// the wrapper has failed by itself.
class ExitKeeper {
 public:
  // Throws std::system_error if no process can be made.
  ExitKeeper(const pmi::Client& launcher, pid_t wrapper, pid_t rank, Duration patience);
  ExitKeeper(const ExitKeeper&) = delete;
  ExitKeeper& operator=(const ExitKeeper&) = delete;
  ~ExitKeeper();  // lets the wrapper go

  // Tells it that the job has failed. True if it has that wrapper, which it then keeps trapped.
  bool hold_on_to(pid_t wrapper) const;

 private:
  pid_t process_ = 0;
  os::FileDescriptor line_;  // shut when the job fails, and closed when the agent dies
};

}  // namespace sluice::launch
