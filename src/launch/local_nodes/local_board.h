// How the launcher of `--local-nodes` and the agents that it forks talk to each other. It takes the
// same few descriptors for any number of agents.
#pragma once

#include <atomic>
#include <functional>

#include "launch/process/pipe.h"
#include "launch/process/shared_array.h"
#include "launch/status/last_figures.h"
#include "os/event_loop.h"
#include "os/socket_address.h"
#include "protocol/control/verdict.h"
#include "protocol/job_settings.h"

namespace sluice::launch {

class LocalBoard {
 public:
  using Handler = std::function<void(const Verdict&)>;

  explicit LocalBoard(std::int32_t nodes);

  const JobKey& key() const { return key_; }
  std::span<os::SocketAddress> addresses() { return addresses_; }
  LastFigures& last_figures() { return last_figures_[0]; }

  // For the launcher.
  void start();  // when every agent is forked, and its address filled in
  void watch_verdicts(os::EventLoop& loop, Handler handler);
  void raise_alarm(const Verdict& why);  // once at most
  bool has_ended(NodeId node) const { return ended_[node]; }

  // For an agent.
  bool wait_for_start();  // false if the launcher died first
  // The handler runs once, if the launcher raises the alarm or dies.
  void watch_alarm(os::EventLoop& loop, Handler handler);
  bool launcher_is_alive() const;
  void post_verdict(const Verdict& verdict);
  void mark_ended(NodeId self) { ended_[self] = true; }  // in good order

 private:
  struct Note {
    std::int32_t exit_code = 0;
    char cause[kMaxCauseBytes + 1] = {};

    static Note of(const Verdict& verdict);
    Verdict verdict() const { return {.exit_code = exit_code, .cause = cause}; }
  };
  struct Notices {
    std::atomic<bool> started = false;
    Note alarm;
  };

  JobKey key_;
  SharedArray<os::SocketAddress> addresses_;
  SharedArray<std::atomic<bool>> ended_;
  SharedArray<Notices> notices_{1};
  SharedArray<LastFigures> last_figures_{1};
  // Nothing is written to these two. The launcher closes them, which every agent sees.
  Pipe start_;
  Pipe alarm_;
  Pipe verdicts_{O_NONBLOCK};
};

}  // namespace sluice::launch
