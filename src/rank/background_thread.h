// Stands in for the program while that computes: it serves the rank's peers, shows the agent that
// the rank is alive, and fails the rank if the agent is not.
#pragma once

#include <thread>

#include "rank/engine.h"

namespace sluice {

class BackgroundThread {
 public:
  BackgroundThread(const Attachment& attachment, Engine& engine);
  ~BackgroundThread();

 private:
  void run();
  bool is_needed() const;
  void tick(Time now);
  void watch_agent(Time now);
  bool has_lost_agent(const AgentLine& line, Duration silence);
  bool announce(const std::string& cause) const;

  const Attachment& attachment_;
  Engine& engine_;
  bool agent_is_parent_;
  int ticks_past_limit_ = 0;
  Time give_up_at_ = kNever;
  std::atomic<bool> quit_ = false;
  std::thread thread_;
};

}  // namespace sluice
