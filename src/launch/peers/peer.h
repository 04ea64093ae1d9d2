// `sluice run --join --restarts`: each machine is its own front and its own keeper. What the
// machines decide together is in protocol/job/regrouping.h.
#pragma once

#include <list>

#include "launch/ending.h"
#include "launch/machine/attempt.h"
#include "launch/peers/peer_network.h"
#include "launch/peers/repeated_input.h"
#include "launch/process/private_offsets.h"
#include "launch/status/watchers.h"

namespace sluice::launch {

// Call run() once, and keep the object until the process exits.
class Peer : private Regrouping::Port {
 public:
  Peer(const RunOptions& options, Console& console, RankSessions& sessions);

  Ending run();
  void tell_watchers(int exit_code);

 private:
  void turn();
  void advance_attempt(Time now);
  void judge_held_failure(Time now);
  void on_word(Word word, const Message& body);
  void on_interrupt(int signal);
  void on_child_exited(const EndedChild& child);
  void fail_for_good(const JobFailure& failure);
  void on_status_request(Door& door, Door::Caller caller, const Message& request);
  Duration jobs_age() const { return Duration(regrouping_.standing().age_ns); }
  void keep_time_limit();
  void give_up();
  Ending conclude();

  void begin_attempt(NodeId machine) override;
  void fail_attempt(const JobFailure& failure) override;
  void kill_attempt() override;
  std::string random_name() override { return random_text(); }
  void knock(std::int64_t round, const std::map<KeeperId, std::string>& cards) override {
    network_.knock(round, cards);
  }
  void say(const std::string& line) override { console_.say(line); }
  std::string host_on(const std::string& card) const override { return Card::read(card).host_name; }

  RunOptions options_;
  Console& console_;
  RankSessions& sessions_;
  PrivateOffsets offsets_;
  os::EventLoop loop_;
  RepeatedInput input_{loop_};
  Regrouping regrouping_;
  PeerNetwork network_;
  WatchersDoor watchers_;
  std::list<std::optional<SecureConnection>> questions_to_agent_;
  std::optional<SignalWatch> signals_;
  // SIGUSR1 and SIGUSR2, with whether each came to an attempt that seemed sound.
  std::map<int, bool> user_signals_;
  std::string signalled_plan_;  // the latest that was seen to run
  bool is_job_lost_ = false;
  bool has_lost_forwarder_ = false;
  int interrupted_by_ = 0;
  std::optional<Outcome> own_end_;  // if we leave without the others

  // Of the latest attempt that we were in.
  std::optional<Attempt> attempt_;
  NodeId machine_ = 0;
  std::string seed_;
  struct HeldFailure {
    JobFailure failure;
    Time until;
  };
  std::optional<HeldFailure> held_failure_;  // the other keepers have not been told of it yet
  std::optional<Outcome> loss_behind_failure_;
  Outcome outcome_;
  std::optional<FinalReport> final_report_;
  std::string agents_report_;
};

}  // namespace sluice::launch
