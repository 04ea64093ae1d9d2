// Sees to it that the report agrees with the exit code of `sluice run`.
//
// Machine 0 makes the report when the job is over, but lost output or a late signal can still
// change the code. A file is then corrected. A stream cannot be, and the ranks' last lines may
// still be on their way to it. So the report for a stream waits in memory until all else has been
// written.
#pragma once

#include "launch/ending.h"
#include "os/file_descriptor.h"

namespace sluice::launch {

// Make it before any agent is forked, in the process whose exit code the user sees. It must live
// until _exit.
class ReportDelivery {
 public:
  // An empty path means that there is nothing to do.
  explicit ReportDelivery(std::string path);

  // Where the job should write.
  std::string path_for_job() const;
  // Call it after Console::finish(). It changes the ending if the report cannot be delivered.
  void finish(Ending& ending, Console& console) const;

 private:
  void pass_to_stream(const Ending& ending, Console& console) const;

  const std::string path_;
  os::FileDescriptor memory_;  // only for a stream
};

}  // namespace sluice::launch
