// Copies one of srun's two output streams to ours, in whole lines. See output/srun_packets.h.
#pragma once

#include <chrono>
#include <mutex>
#include <set>
#include <vector>

#include "base/types.h"
#include "launch/allocation/backlog.h"
#include "launch/output/line_sink.h"
#include "launch/output/srun_packets.h"

namespace sluice::launch {

// The processes that have said hello, each as "NODE=PID". Any thread may use it.
class Greetings {
 public:
  void add(std::string_view greeting) {
    const std::lock_guard lock(mutex_);
    all_.emplace(greeting);
  }
  std::vector<std::string> all() const {
    const std::lock_guard lock(mutex_);
    return {all_.begin(), all_.end()};
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> all_;
};

// Give each stream a thread for run(), which waits for our reader. If text cannot be written, the
// rest is still read, so that the job runs on.
class SrunOutput {
 public:
  using TroubleHandler = std::function<void(int error)>;

  SrunOutput(int destination, LineSink& sink, Greetings& greetings, TroubleHandler on_trouble)
      : destination_(destination),
        sink_(sink),
        greetings_(greetings),
        on_trouble_(std::move(on_trouble)) {}

  // Returns at the stream's end, with the number of machines whose output is known to be complete.
  int run(Backlog& backlog);

 private:
  void on_packet(int machine, SrunPacket kind, std::string_view body);
  void write(int machine, std::string_view text);
  void release_held_text();

  const int destination_;
  LineSink& sink_;
  Greetings& greetings_;
  const TroubleHandler on_trouble_;
  int goodbyes_ = 0;

  // Machine 0 shows rank 0's unfinished line, since that may be a prompt. As in the forwarder, the
  // others' lines then wait a while for its end, once for each line.
  bool has_open_line_ = false;
  bool holds_for_line_ = false;
  std::vector<std::pair<int, std::string>> held_;
  std::size_t held_bytes_ = 0;
  Time release_at_ = kNever;
};

}  // namespace sluice::launch
