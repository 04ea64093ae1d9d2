// A job of one machine, or one machine of a `--join` without restarts: the job's Controller and its
// NodeSupervisor, both in the process that the user has started.
#pragma once

#include "launch/node/node_supervisor.h"
#include "launch/node/orphans_wait.h"

namespace sluice::launch {

// The launch's members and the loop must outlive it.
class OwnMachine : private Overseer, private Controller::Port {
 public:
  OwnMachine(const Launch& launch, AgentSetup setup, os::EventLoop& loop);

  NodeSupervisor& supervisor() { return supervisor_; }
  Outcome run();
  bool is_user_waiting() const { return is_user_waiting_ || supervisor_.is_user_waiting(); }

 private:
  Duties duties() const override;
  bool may_start_ranks() override { return orphans_.have_left(supervisor_, console_); }
  void on_interrupt(int signal) override;
  bool has_command_had_sigterm() const override { return has_had_sigterm_; }
  void on_failure(const JobFailure& failure, bool is_news) override;
  Time advance() override;

  void raise_alarm(const JobFailure& failure) override;
  void signal_ranks(int signal) override;
  void stop_ranks(const StopRequests& why) override;
  void kill_ranks() override;
  void say(const std::string& line) override;
  std::string host_of(KeeperId machine) const override;

  void give_account();

  const RunOptions& options_;
  Console& console_;
  const NodeId self_;
  const std::vector<std::string> host_names_;
  OrphansWait orphans_{options_};
  Controller controller_;
  std::optional<JobFailure> failure_;
  std::optional<Outcome> outcome_;
  bool has_had_sigterm_ = false;
  bool has_put_off_sigterm_ = false;
  bool is_user_waiting_ = false;
  NodeSupervisor supervisor_;
};

}  // namespace sluice::launch
