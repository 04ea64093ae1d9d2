// Hosts, their two networks and the attempts that run on them, in virtual time.
//
// This is a model of the kernel, the agents and the ranks. The launchers that derive from it run
// the shipped code of protocol/job, and only carry its messages.
#pragma once

#include <map>
#include <set>

#include "protocol/job/controller.h"
#include "scenario.h"

namespace sluice::simulated {

class Hosts {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(250);
  static constexpr Duration kStartTimeout = seconds(60);

  explicit Hosts(const Scenario& job) : job_(job), hosts_(job.keepers()), random_(job.seed) {
    if (job.checkpoints) job.checkpoints->begin_launch();
  }
  virtual ~Hosts() = default;

  // Returns the promise that was broken, or nothing.
  std::string run();

  bool has_succeeded() const { return has_succeeded_; }
  std::int32_t attempts() const { return static_cast<std::int32_t>(attempts_.size()); }
  // From the first fault until a later attempt worked.
  Duration time_lost() const { return resumed_at_ - working_since_ - job_.faults.at(0).at; }
  const std::vector<KeeperId>& last_roster() const { return attempts_.at(latest_).roster; }
  bool has_granted_a_stop() const { return !stops_granted_at_.empty(); }
  std::optional<std::int32_t> exit_code() const { return exit_code_; }  // the first that is known
  const std::vector<std::string>& lines() const { return lines_; }

 protected:
  struct Attempt {
    std::vector<KeeperId> roster;
    Duration work_left{};
    Time began{};
    std::string run;
    bool is_past_init = false;
    Duration checkpoint_left = Duration::max();
    std::map<NodeId, StopRequests> stops;  // the own ones of the machines that know of any
    NodeId first_stopped = -1;
    std::map<NodeId, Time> signalled_at;    // while its ranks were sound
    std::map<NodeId, JobFailure> failures;  // as each machine has it
    Checkpoints::Progress progress;
  };
  struct Ranks {
    Attempt* attempt;
    NodeId machine;
    Time began;
    Time ran_at;
    std::map<NodeId, Time> neighbours_seen_at;
    Time ends_at = kNever;
    Time lease_end = kNever;
    Time grace_ends_at = kNever;  // after SIGTERM
    bool has_notice = false;
  };
  struct Host {
    bool has_power = true;
    bool has_keeper = true;
    bool has_rebooted = false;  // since it last began an attempt
    Time back_at = kNever;      // when it gets a new keeper
    Time off_at = kNever;       // in a shutdown
    Time frozen_until{}, deaf_until{}, mute_until{}, data_cut_until{}, path_cut_until{};
    Time deaf_since{};
    KeeperId data_side = 0;
    std::optional<Ranks> ranks;
    Account account;  // its keeper's
    bool has_signal_pending = false;
    std::int64_t round = 0;  // of its knocks, while they last
    std::vector<KeeperId> missed;
    Time knocked_at{};
    Time keeper_since{};
    Time drain_asked_at = kNever;
    bool loses_disk_when_off = false;
  };

  // What a keeper would hear of, and do.
  virtual void run_launchers() = 0;
  virtual bool is_over() const = 0;
  virtual void on_keeper_lost(KeeperId id) = 0;
  virtual void start_keeper(KeeperId id) = 0;  // if it can be; it then sets has_keeper
  virtual void on_account(KeeperId id) = 0;    // it has changed, and may now have an outcome
  virtual void on_ended(KeeperId id) = 0;      // after that
  virtual bool signal_front() { return false; }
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

  Controller::Config config(Controller::Post post) const;
  // Under --join, keepers that have all been started afresh make another run.
  void start_ranks(KeeperId id, const std::string& attempt, const Record& record,
                   const std::string& run = "");
  // For a keeper that has been started afresh. A host that has rebooted cannot tell.
  bool can_prove_predecessor_gone(KeeperId id) const {
    return job_.bug == Scenario::PlantedBug::kProofNotAwaited ||
           (!hosts_[id].ranks && !hosts_[id].has_rebooted);
  }
  void obey_signal(KeeperId id);
  void leave(KeeperId id, Leave why);
  void stop_ranks(KeeperId id, const StopRequests& own);
  void fail(KeeperId id, const JobFailure& failure);
  void kill_ranks(KeeperId id, const JobFailure& failure);
  void keep_lease(KeeperId id, Time end);
  void knock(KeeperId id, std::int64_t round, const std::vector<KeeperId>& targets);
  void take_notice(KeeperId id) {
    if (hosts_[id].ranks) hosts_[id].ranks->has_notice = true;
  }
  bool look_at_copies(KeeperId id);
  void note_answer(const WishAnswer& answer, const std::string& run = "");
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
  void end_ranks(KeeperId id, bool has_finished);
  void signal_ranks(KeeperId id);
  void do_work();
  bool run_library(Attempt& attempt);
  bool has_been_sound(KeeperId id, Time since) const;
  void take_disk_of_drained(KeeperId id);
  void lose_disk(KeeperId id);
  std::string judge_the_end() const;
  std::string judge_signal() const;
  bool has_user_stopped_it() const;
  Time job_began() const { return job_.mode == Mode::kFront ? started_at_ : first_began_; }

  std::mt19937 random_;
  std::map<std::string, Attempt> attempts_;
  std::string latest_;
  std::map<Attempt*, std::int32_t> linked_machines_;  // in this step
  std::vector<Fault> struck_;
  Time working_since_ = kNever;
  Time resumed_at_ = kNever;
  std::optional<std::int32_t> exit_code_;
  bool has_succeeded_ = false;
  bool has_lost_checkpoint_ = false;
  Time disk_lost_at_{};
  const Time started_at_ = now_;
  Time first_began_{};
  Time ended_at_{};
  std::map<std::string, Time> stops_granted_at_;  // by run, which is empty if it had yet to begin
  Time user_signalled_at_ = kNever;
  std::set<KeeperId> ever_signalled_;  // with SIGTERM
};

}  // namespace sluice::simulated
