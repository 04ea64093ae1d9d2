// Has the kernel end an attempt's ranks when their lease runs out, even if all of Sluice's own
// processes on the machine are stopped or dead. See journal/kernel-lease.md.
//
// The fuse is a process with a timer that sends it SIGKILL. It alone can write to a pipe, of which
// each rank inherits a reading end, its tether. When the fuse dies, the kernel kills the owner of
// each tether. A rank may close its own, so the keeper holds one too for each group that it finds.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <thread>
#include <vector>

#include "base/types.h"
#include "launch/process/shared_array.h"

namespace sluice::launch {

class Fuse {
 public:
  explicit Fuse(Time blows_at);
  ~Fuse();

  void blow_at(Time time) { blows_at_[0] = time; }
  // Later forks of this process see it change.
  const std::atomic<Time>& blows_at() const { return blows_at_[0]; }
  // For the ranks' parent. The fuse exits once its pipe has no reader. None before Linux 5.6.
  os::FileDescriptor pipe_for_ranks() const;
  // Call it about once a second. It ties the ranks' processes below this one.
  void tie_descendants();

 private:
  [[noreturn]] void become_fuse(int writer) const;
  os::FileDescriptor take_tether();

  SharedArray<std::atomic<Time>> blows_at_{1};
  os::FileDescriptor pipe_;
  pid_t process_ = 0;
  std::map<pid_t, os::FileDescriptor> tethers_;     // by owner
  std::vector<os::FileDescriptor> unused_tethers_;  // before Linux 5.6, none may be closed
  Time next_look_{};
};

// For a machine that has no keeper. It blows once this process has not run for `term`.
class OwnFuse {
 public:
  explicit OwnFuse(Duration term);
  ~OwnFuse();

  const Fuse& fuse() const { return fuse_; }

 private:
  Fuse fuse_;
  std::promise<void> end_;
  std::thread renewer_;  // since the main thread may wait for long, as for what the ranks leave
};

}  // namespace sluice::launch
