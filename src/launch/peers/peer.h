// `sluice run --join --restarts`: each machine is its own front and its own keeper. The lowest one
// runs the job's Controller; see protocol/job/regrouping.h.
#pragma once

#include <list>

#include "launch/checkpoint_desk.h"
#include "launch/ending.h"
#include "launch/machine/attempt.h"
#include "launch/machine/own_copies.h"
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
  void tell_exit_code(int exit_code);  // this machine's final one

 private:
  void turn();
  void advance_attempt(Time now);
  void tell_of_overruling();
  void on_word(Word word, const Message& body);
  void on_interrupt(int signal);
  void begin_to_leave(Leave why);
  JobFailure shutdown_of_this_machine() const;
  JobFailure interruption() const;
  void leave_the_others();
  void on_child_exited(const EndedChild& child);
  void fail_for_good(const JobFailure& failure);
  void on_status_request(Door& door, Door::Caller caller, const Message& request);
  Duration jobs_age() const { return Duration(regrouping_.standing().age_ns); }
  std::optional<int> pass_on_final_code(int own);
  void give_up();
  Ending conclude();

  void begin_attempt(NodeId machine) override;
  void fail_attempt(const JobFailure& failure) override;
  void kill_attempt() override;
  void stop_attempt(const StopRequests& why) override { attempt_->stop(why); }
  void take_notice() override { post_notice(); }
  void leave() override { begin_to_leave(Leave::kDrained); }
  void on_answer(const WishAnswer& answer) override { watchers_.answer(answer); }
  bool is_called(const std::string& card, const std::string& host) const override;
  bool could_be_machine_zero(const std::string& card) const override {
    return Card::read(card).input_digest == Card::read(regrouping_.plan().first_card).input_digest;
  }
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
  OwnCopies copies_{options_, options_.join->self};
  Regrouping regrouping_;
  PeerNetwork network_;
  KeepersDoor watchers_;
  QuestionsToAgent questions_{loop_};
  std::optional<SignalWatch> signals_;
  Time next_look_for_predecessor_{};
  Time next_look_for_obstacle_{};
  bool is_job_lost_ = false;
  bool has_lost_forwarder_ = false;
  bool has_had_a_signal_ = false;
  int interrupted_by_ = 0;          // SIGTERM after a drain too
  std::optional<Outcome> own_end_;  // if we leave without the others

  // Of the latest attempt that we were in.
  std::optional<Attempt> attempt_;
  NodeId machine_ = 0;
  std::string seed_;
  bool has_told_of_failure_ = false;
  bool has_told_of_overruling_ = false;
  bool left_attempt_ = false;  // we were interrupted while it ran
  Outcome outcome_;
  std::optional<FinalReport> final_report_;
  std::string agents_report_;
};

}  // namespace sluice::launch
