// All that `sluice run` prints once ranks exist. Until finish(), nothing here waits for a reader.
#pragma once

#include <algorithm>
#include <string>

#include "launch/output/line_sink.h"
#include "launch/output/srun_packets.h"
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
  // Below the srun of a `sluice run` that has spread itself, all is written in packets.
  explicit Console(bool is_below_srun);

  bool is_below_srun() const { return is_below_srun_; }
  pid_t forwarder() const { return forwarder_; }

  // Gives the forwarder a copy of a rank's pipes. False means that it is busy; try again soon.
  bool adopt(const RankStreams& streams);

  // "sluice: LINE" on standard error.
  void say(const std::string& line);
  void say_job_failed(const std::string& cause) { say(os::fatal_line(cause)); }

  // True while text is on its way out, which with a slow reader is most of the time.
  bool is_writing() const { return std::ranges::any_of(sinks_, &LineSink::is_writing); }

  // Only below srun. It may be called on any thread, and waits for the reader.
  void send_to_sruns_parent(SrunPacket kind, std::string_view body) const {
    error_sink_.write_packet(STDERR_FILENO, srun_packet(kind, body));
  }

  // Call it when the ranks are gone. Waits until all is written; if the user has interrupted us, or
  // does so now, only briefly. A first SIGTERM leaves it the grace. The process must then end with
  // _exit. Returns false if any output was lost, which only the process that made this object can
  // tell.
  bool finish(bool interrupted, Duration grace);
  bool was_interrupted() const { return was_interrupted_; }  // during finish()

  // These are for after finish(). They may be called on any thread, and wait for the reader.
  // Writes to our standard output or error, on a line of its own. Returns 0 or the error.
  int print(int fd, std::string_view text);
  void say_goodbye_to_srun() const { tell_srun(SrunPacket::kGoodbye, ""); }

 private:
  [[noreturn]] void become_forwarder(os::FileDescriptor intake);
  void tell_srun(SrunPacket kind, std::string_view body) const;

  const bool is_below_srun_;
  SharedArray<LineSink> sinks_{2};
  LineSink& error_sink_;
  SharedArray<std::atomic<bool>> forwarder_finished_{1};  // in good order
  os::FileDescriptor intake_;
  pid_t forwarder_ = 0;
  bool was_interrupted_ = false;
  Errands lines_to_say_;
};

}  // namespace sluice::launch
