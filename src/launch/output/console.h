// All that `sluice run` prints once ranks exist. Until finish(), nothing here waits for a reader.
#pragma once

#include <string>

#include "launch/output/line_sink.h"
#include "launch/process/errands.h"
#include "launch/process/rank_spawner.h"
#include "launch/process/shared_array.h"
#include "os/fatal_line.h"

namespace sluice::launch {

// The ranks' output goes through a process of its own, the forwarder, so that it still arrives when
// their agent has died. Making a Console forks that process, so make it after hold_signals() and
// before any rank. Call adopt() for each rank just before starting it, and finish() once, last.
//
// All calls come from the main thread. say() leaves the writing to another thread, and keeps its
// lines in order. Agents that are forked later use their own copy of this object.
class Console {
 public:
  Console();

  pid_t forwarder() const { return forwarder_; }

  // Gives the forwarder a copy of a rank's pipes. False means that it is busy; try again soon.
  bool adopt(const RankStreams& streams);

  // "sluice: LINE" on standard error.
  void say(const std::string& line);
  void say_job_failed(const std::string& cause) { say(os::fatal_line(cause)); }

  // Call it when the ranks are gone. Waits until all is written; if the user has interrupted us, or
  // does so now, only briefly. The process must then end with _exit. Returns false if any output
  // was lost, which only the process that made this object can tell.
  bool finish(bool interrupted);

 private:
  [[noreturn]] void become_forwarder(os::FileDescriptor intake);

  SharedArray<LineSink> sinks_{2};
  LineSink& error_sink_;
  SharedArray<std::atomic<bool>> forwarder_finished_{1};  // in good order
  os::FileDescriptor intake_;
  pid_t forwarder_ = 0;
  Errands lines_to_say_;
};

}  // namespace sluice::launch
