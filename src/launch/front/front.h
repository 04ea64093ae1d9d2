// The front: the command that the user typed, when it is not itself a machine's agent.
//
// It has a starter bring up a keeper on each machine, and holds a line to each for signals, input,
// output and outcomes. It alone prints a failure, writes the report and sets the exit code. What it
// decides is in protocol/job/coordinator.h.
#pragma once

#include "launch/ending.h"
#include "launch/front/front_streams.h"
#include "launch/front/switchboard.h"
#include "launch/start_notice.h"
#include "launch/starters/starter.h"
#include "launch/status/watchers.h"
#include "os/clock.h"

namespace sluice::launch {

// Making one starts the keepers. Call run() once, and keep the object until the process exits.
class Front : private Coordinator::Port {
 public:
  Front(const RunOptions& options, Console& console, RankSessions& sessions);

  // Returns when the report has been written. The keepers have then been dismissed, unless one of
  // them has a watcher.
  Ending run();
  void tell_watchers(int exit_code);

 private:
  std::unique_ptr<Starter> start_keepers();
  void watch_signals();
  void turn(Time deadline);
  Time end_of_open_lease(KeeperId keeper) const;
  void tell_of_slow_start();
  bool on_heard(KeeperId keeper);
  void on_word(KeeperId keeper, Word word, const Message& body);
  void on_child_exited(const EndedChild& child);
  void on_interrupt(int signal);
  void on_user_signal(int signal);
  void on_keepers_signal(KeeperId keeper, int signal);
  void fail_as_interrupted();
  void tell_machines(Word word, const Message& body = {});
  void dismiss_keepers(int exit_code);
  Outcome final_outcome();
  Report report(const Outcome& outcome) const;

  std::optional<std::string> obstacle_to_restart() override {
    return streams_->obstacle_to_restart();
  }
  void begin_attempt() override;
  void begin_round(const Survey& survey) override;
  void raise_alarm(const JobFailure& failure) override;
  void say(const std::string& line) override { console_.say(line); }
  std::string host_of(KeeperId keeper) const override;
  bool share_a_host(KeeperId one, KeeperId other) const override;
  std::vector<LostMachine> lost_machines() const;
  bool is_own_host_signalled() const override {
    return were_ranks_interrupted_ && sessions_.has_sweeper_had_sigterm();
  }

  const RunOptions& options_;
  Console& console_;
  RankSessions& sessions_;
  const Time began_ = os::now();
  const Message job_ = pack(options_);
  FrontDoor door_;
  std::optional<Pipe> messages_;      // from srun or ssh
  std::unique_ptr<Starter> starter_;  // before the loop, of which forked keepers must have no copy
  os::EventLoop loop_;
  WatchersDoor watchers_;
  Coordinator coordinator_;
  Switchboard switchboard_;
  std::optional<FrontStreams> streams_;
  Time streams_due_at_ = kNever;
  std::optional<SignalWatch> signals_;

  StartNotice start_notice_{options_};
  std::vector<Whereabouts> whereabouts_;  // by keeper
  std::string machine_zeros_report_;
  std::vector<Time> heard_at_ = std::vector<Time>(options_.keepers());
  bool is_any_machine_terminated_ = false;  // in this attempt
  Time orphans_due_by_ = kNever;
  std::set<int> signals_for_next_attempt_;
  std::set<int> ignored_signals_;  // these two are of the latest attempt
  std::set<int> heeded_signals_;
  std::map<int, Time> keepers_signals_;
  std::map<int, Time> latest_signals_;                                    // theirs or ours
  std::map<int, Time> signals_met_a_fault_;                               // and when that ended
  std::map<std::pair<int, KeeperId>, std::uint64_t> words_up_to_signal_;  // on that keeper's line
  std::int32_t spares_told_of_ = options_.spares;
  int interrupted_by_ = 0;
  std::optional<int> dismissed_with_;
  bool were_ranks_interrupted_ = false;
  bool is_any_keeper_watched_ = false;
  Countdown countdown_;   // only after an interrupt; otherwise the keepers keep the time
  Time grace_ends_at_{};  // after the latest failure
};

}  // namespace sluice::launch
