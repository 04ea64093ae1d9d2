// A stopped or hung process makes no sound, so a rank and its agent watch each other's heartbeats.
// The watchdog is the rank's thread for that. It fails the rank if the agent has died or fallen
// silent.
//
// At each tick, every 250 ms, it also publishes the rank's status, and has the rank see to anything
// that could wait until now: packets that were not urgent, and the Endpoint's timeouts. Every 2
// s it looks whether the program has any thread left.
//
// A silent rank is taken for a stopped one, so this thread waits for nothing that the program
// controls. It never touches a message buffer, runs the program's code, uses stdio, depends on the
// heap or waits for the engine's mutex. It also has a descriptor table of its own, so its ways to
// the agent stay open if the program closes every descriptor.
//
// The constructor starts the thread and the destructor joins it, so the Engine must outlive this.
#pragma once

#include "os/output_pipes.h"
#include "os/signal_timer.h"
#include "os/thread.h"
#include "rank/engine.h"
#include "rank/hosted/deputy_call.h"
#include "rank/sample_timer.h"

namespace sluice {

class Watchdog {
 public:
  Watchdog(const Attachment& attachment, Engine& engine);
  ~Watchdog();

  // MPI_Finalize calls this if another launcher has started the rank. It tells the agent that this
  // rank has finalized, and waits until the agent has ended or the job has failed.
  void take_leave();

 private:
  enum class Loss : std::uint8_t { kNone, kDied, kFellSilent };

  void run();
  void keep_descriptors() const;
  void rest(Duration at_most);
  void tick(Time now);
  void watch_agent(Time now);
  Loss look_at_agent(Time now);
  Time out_of_patience_at() const;
  Time dead_too_long_at() const;
  bool has_agent_died(Time now) const;
  void look_at_deputy(Time now);
  bool does_another_announce() const;
  bool announce(const std::string& cause) const;

  const Attachment& attachment_;
  Engine& engine_;
  bool agent_is_parent_;
  bool agent_is_ancestor_;          // so its process id means the same to us
  const Duration longest_silence_;  // of the agent
  const std::string cause_of_death_;
  const std::string cause_of_silence_;
  std::array<os::KeptDescriptor, 2> output_pipes_ = os::hold_output_pipes();
  // Any other file is the program's, which may close it and wait for its reader to see the end.
  const bool keeps_standard_error_ = os::is_launchers_pipe(STDERR_FILENO);
  const std::optional<os::SignalTimer> lease_timer_;
  SampleTimer sample_timer_;
  unsigned ticks_ = 0;
  Time last_look_{};
  Time agent_may_wake_until_{};  // after a pause of our own
  Time agent_seen_at_;
  Time agent_starved_at_ = Time::min();  // when it was last seen in a long wait for a processor
  Time silence_counts_at_ = kNever;
  Time line_broke_at_ = kNever;
  Time give_up_at_ = kNever;
  std::optional<DeputyCall> deputy_call_;
  std::atomic<bool> has_started_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> quit_ = false;
  os::Thread thread_;
};

}  // namespace sluice
