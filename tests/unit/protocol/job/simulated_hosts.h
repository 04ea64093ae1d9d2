// Hosts, their two networks and the attempts that run on them, in virtual time.
//
// This is a model of the kernel, the agents and the ranks. The launchers that derive from it run
// the shipped code of protocol/job, and only carry its messages.
#pragma once

#include <map>
#include <set>

#include "protocol/job/lease.h"
#include "protocol/job/survey.h"
#include "scenario.h"

namespace sluice::simulated {

class Hosts {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(250);
  static constexpr Duration kStartTimeout = seconds(60);

  explicit Hosts(const Scenario& job) : job_(job), hosts_(job.keepers()), random_(job.seed) {}
  virtual ~Hosts() = default;

  // Returns the promise that was broken, or nothing.
  std::string run();

  bool has_succeeded() const { return has_succeeded_; }
  std::int32_t attempts() const { return static_cast<std::int32_t>(attempts_.size()); }
  // From the first fault until a later attempt worked.
  Duration time_lost() const { return resumed_at_ - working_since_ - job_.faults.at(0).at; }
  const std::vector<KeeperId>& last_roster() const { return attempts_.at(latest_).roster; }
  const std::vector<std::string>& lines() const { return lines_; }

 protected:
  struct Attempt {
    std::vector<KeeperId> roster;
    Duration work_left{};
    bool is_past_init = false;
    std::map<NodeId, JobFailure> failures;  // as each machine has it
  };
  struct Ranks {
    Attempt* attempt;
    NodeId machine;
    Time began;
    Time ran_at;
    std::map<NodeId, Time> neighbours_seen_at;
    Time ends_at = kNever;
    Time lease_end = kNever;
  };
  struct Host {
    bool has_power = true;
    bool has_keeper = true;
    Time back_at = kNever;  // when it gets a new keeper
    Time off_at = kNever;   // in a shutdown
    Time frozen_until{}, deaf_until{}, mute_until{}, data_cut_until{}, path_cut_until{};
    Time deaf_since{};
    KeeperId data_side = 0;
    std::optional<Ranks> ranks;
    std::int64_t round = 0;  // of its knocks, while they last
    std::vector<KeeperId> missed;
    Time knocked_at{};
  };

  // What a keeper would hear of, and do.
  virtual void run_launchers() = 0;
  virtual bool is_over() const = 0;
  virtual void on_keeper_lost(KeeperId id) = 0;
  virtual void start_keeper(KeeperId id) = 0;  // if it can be; it then sets has_keeper
  virtual void on_shutdown(KeeperId id) = 0;
  virtual void on_failure(KeeperId id, const JobFailure& failure) = 0;
  virtual void on_ended(KeeperId id, const Outcome& outcome) = 0;
  virtual void on_knocked(KeeperId id, std::int64_t round, const std::vector<KeeperId>& missed) = 0;

  bool is_awake(KeeperId id) const {
    return hosts_[id].has_power && now_ >= hosts_[id].frozen_until;
  }
  // TCP does not go on for ever without acknowledgements.
  bool can_send(KeeperId id) const {
    const Host& host = hosts_[id];
    return host.has_power && now_ >= host.mute_until &&
           (can_hear(id) || now_ < host.deaf_since + seconds(120));
  }
  bool can_hear(KeeperId id) const { return hosts_[id].has_power && now_ >= hosts_[id].deaf_until; }
  int draw(int choices) { return static_cast<int>(random_() % choices); }

  void start_ranks(KeeperId id, const std::string& attempt, const std::vector<KeeperId>& roster);
  void fail(KeeperId id, const JobFailure& failure);
  void kill_ranks(KeeperId id, const JobFailure& failure);
  void keep_lease(KeeperId id, Time end);
  void knock(KeeperId id, std::int64_t round, const std::vector<KeeperId>& targets);
  void note_exit_code(std::int32_t code, const std::string& attempt);

  const Scenario job_;
  Time now_ = Time{} + std::chrono::hours(1);
  Time front_paused_until_{};
  std::vector<Host> hosts_;
  std::vector<std::string> lines_;
  std::string broken_;

 private:
  void strike(const Fault& fault, KeeperId id);
  void lose_keeper(KeeperId id, Duration length);
  bool has_data_path(KeeperId one, KeeperId other) const;
  std::vector<NodeId> neighbours_of(NodeId machine) const;
  void run_host(KeeperId id);
  bool run_agent(KeeperId id);
  void do_work();
  std::string judge_the_end() const;

  std::mt19937 random_;
  std::map<std::string, Attempt> attempts_;
  std::string latest_;
  std::map<Attempt*, std::int32_t> linked_machines_;  // in this step
  std::vector<Fault> struck_;
  Time working_since_ = kNever;
  Time resumed_at_ = kNever;
  bool has_succeeded_ = false;
};

}  // namespace sluice::simulated
