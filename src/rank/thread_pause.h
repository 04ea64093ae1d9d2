// On a machine whose cores all compute, a recovery's records wait behind the program. So while the
// machine is stopped, each thread that computes rests. See journal/pausing-ranks.md.
//
// A signal that is sent to a thread can interrupt a call that blocks. One from a timer on the
// thread's own processor time cannot, if the kernel raises it on the way back to user mode. So a
// thread of ours sets such timers at each stop, and deletes them at the resume. Their handler waits
// for the resume, for a limited time, so nothing depends on the agent's staying alive.
//
// The signal is SIGURG, which debuggers pass on and which does nothing by default. A program that
// handles it is not paused, nor is a thread that blocks it, as all of the library's do.
#pragma once

#include <optional>

#include "os/call_lock.h"
#include "os/small_thread.h"
#include "rank/attachment.h"

namespace sluice {

// A process has at most one. It is made by the thread that calls MPI_Init.
class ThreadPause {
 public:
  ThreadPause(const Attachment& attachment, const os::CallLock& calls);
  ~ThreadPause();

  // From now on, a call may be any thread's, so none rests during one.
  static void expect_other_threads();

 private:
  void run() const;

  const Attachment& attachment_;
  std::atomic<bool> quit_ = false;
  mutable std::atomic<bool> has_quit_ = false;
  std::optional<os::SmallThread> thread_;
};

}  // namespace sluice
