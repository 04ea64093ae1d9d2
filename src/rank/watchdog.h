// The thread that shows the agent that the rank is alive, and fails the rank if the agent is not.
//
// A silent rank is taken for a stopped one, so this thread waits for nothing that the program
// controls. It never touches a message buffer, runs the program's code, uses stdio or waits for the
// engine's mutex. It also has a descriptor table of its own, so its ways to the agent stay open if
// the program closes every descriptor.
#pragma once

#include <thread>

#include "rank/engine.h"

namespace sluice {

class Watchdog {
 public:
  Watchdog(const Attachment& attachment, Engine& engine);
  ~Watchdog();

  // For a rank with an agent line: tells the agent that this rank has finalized, and waits until
  // the agent has ended or the job has failed.
  void take_leave();

 private:
  enum class Loss : std::uint8_t { kNone, kDied, kFellSilent };

  void run();
  void keep_descriptors() const;
  void rest(Duration at_most);
  void tick(Time now);
  void watch_agent(Time now);
  Loss look_at_agent(Time now);
  bool announce(const std::string& cause) const;

  const Attachment& attachment_;
  Engine& engine_;
  bool agent_is_parent_;
  unsigned ticks_ = 0;
  Time last_look_{};
  Time awake_since_{};
  Time silence_counts_at_ = kNever;
  Time give_up_at_ = kNever;
  std::atomic<bool> has_started_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> quit_ = false;
  std::thread thread_;
};

}  // namespace sluice
