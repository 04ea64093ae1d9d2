// How the launcher of `--local-nodes` and the agents that it forks talk to each other. It takes the
// same few descriptors for any number of agents.
#pragma once

#include <atomic>
#include <functional>

#include "launch/process/pipe.h"
#include "launch/process/shared_array.h"
#include "launch/report/report.h"
#include "os/event_loop.h"
#include "os/socket_address.h"
#include "protocol/common/job_failure.h"
#include "protocol/common/job_settings.h"
#include "shm/published.h"

namespace sluice::launch {

// Machine 0's agent stores the job's figures here once a second. The launcher loads them if that
// agent dies before it has written the report. All zeroes is the starting state.
class LastFigures {
 public:
  void store(const JobTotals& totals, const RecoveryFigures& recoveries) {
    figures_.store({totals, recoveries});
    has_any_.store(true);
  }
  std::optional<Measurements> load() const {
    if (!has_any_.load()) return std::nullopt;
    const Figures figures = figures_.load().value_or(Figures{});
    return Measurements{figures.totals, RecoveryAccount{figures.recoveries}};
  }

 private:
  struct Figures {
    JobTotals totals;
    RecoveryFigures recoveries;
  };

  shm::Published<Figures> figures_;
  std::atomic<bool> has_any_;
};

// The launcher makes this before it forks, so every agent has a copy, and all the copies share the
// same memory and pipes. The launcher fills in the addresses and then calls start(). An agent calls
// wait_for_start() before anything else, and only reads the addresses after that. Failures travel
// from the agents to the launcher as failures, and from the launcher to all agents as the alarm.
class LocalBoard {
 public:
  using Handler = std::function<void(const JobFailure&)>;

  explicit LocalBoard(std::int32_t nodes);

  const JobKey& key() const { return key_; }
  std::span<os::SocketAddress> addresses() { return addresses_; }
  LastFigures& last_figures() { return last_figures_[0]; }

  // For the launcher.
  void start();  // when every agent is forked, and its address filled in
  void watch_failures(os::EventLoop& loop, Handler handler);
  void raise_alarm(const JobFailure& why);  // once at most
  bool has_ended(NodeId node) const { return ended_[node]; }
  // Once the agents are gone. Empty unless one has failed after the job was over.
  std::string ending_cause() const { return notices_[0].ending.cause; }
  bool were_ranks_interrupted() const { return notices_[0].were_ranks_interrupted; }

  // For an agent.
  bool wait_for_start();  // false if the launcher died first
  // The handler runs once, if the launcher raises the alarm or dies.
  void watch_alarm(os::EventLoop& loop, Handler handler);
  bool launcher_is_alive() const;
  void post_failure(const JobFailure& failure);
  void post_ending_cause(const std::string& cause);      // the first one stands
  void mark_ended(NodeId self) { ended_[self] = true; }  // in good order
  void mark_ranks_interrupted() { notices_[0].were_ranks_interrupted = true; }

 private:
  struct Note {
    std::int32_t exit_code = 0;
    char cause[kMaxCauseBytes + 1] = {};

    static Note of(const JobFailure& failure);
    JobFailure failure() const { return {.exit_code = exit_code, .cause = cause}; }
  };
  struct Notices {
    std::atomic<bool> started = false;
    Note alarm;
    std::atomic<bool> has_ending = false;
    Note ending;
    std::atomic<bool> were_ranks_interrupted = false;
  };

  JobKey key_;
  SharedArray<os::SocketAddress> addresses_;
  SharedArray<std::atomic<bool>> ended_;
  SharedArray<Notices> notices_{1};
  SharedArray<LastFigures> last_figures_{1};
  // Nothing is written to these two. The launcher closes them, which every agent sees.
  Pipe start_;
  Pipe alarm_;
  Pipe failures_{O_NONBLOCK};
};

}  // namespace sluice::launch
