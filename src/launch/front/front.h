// The front: the command that the user typed, when it is not itself a machine's agent.
//
// It has a starter bring up a keeper on each machine, and holds a line to each for signals, input,
// output and outcomes. It alone prints a failure, writes the report and sets the exit code. What it
// decides is in protocol/job/controller.h.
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
class Front : private Controller::Port {
 public:
  Front(const RunOptions& options, Console& console, RankSessions& sessions);

  // Returns when the report has been written. The keepers have then been dismissed, unless one of
  // them has a watcher, or checkpoints to remove.
  Ending run();
  void tell_exit_code(int exit_code);  // the final one

 private:
  std::unique_ptr<Starter> start_keepers();
  void watch_signals();
  void turn(Time deadline);
  void answer_wish();
  void tell_of_slow_start();
  void on_successor(KeeperId keeper, std::int32_t generation);
  void on_word(KeeperId keeper, Word word, const Message& body);
  void on_child_exited(const EndedChild& child);
  void tell_machines(Word word, const Message& body = {});
  void tell_keepers(Word word, const Message& body = {});
  void await_sharing(int exit_code);
  void dismiss_keepers(int exit_code);
  Outcome final_outcome();
  KeepersDoor::Handlers door_handlers();
  void ask_keeper(NodeId machine, std::uint64_t number, const Message& request);
  Report report(const Outcome& outcome) const;

  std::optional<std::string> obstacle_to_restart() override {
    if (auto why = sessions_.obstacle_to_restart()) return why;
    return streams_->obstacle_to_restart();
  }
  std::optional<std::string> obstacle_to_drain(const std::vector<KeeperId>& named) override;
  void begin_attempt() override;
  void begin_round(const Survey& survey) override;
  void raise_alarm(const JobFailure& failure) override;
  void signal_ranks(int signal) override { tell_machines(Word::kSignal, signal); }
  void stop_ranks(const StopRequests& why) override { tell_machines(Word::kStop, why); }
  void kill_ranks() override { tell_machines(Word::kKill); }
  void give_notice(KeeperId keeper) override { switchboard_.line(keeper).send(Word::kNotice); }
  void send_away(KeeperId keeper) override { switchboard_.line(keeper).send(Word::kLeave); }
  void answer(KeeperId keeper, const WishAnswer& answer) override {
    switchboard_.line(keeper).send(Word::kAnswer, answer);
  }
  void say(const std::string& line) override { console_.say(line); }
  std::string host_of(KeeperId keeper) const override;
  bool is_called(KeeperId keeper, const std::string& host) const override;
  bool share_a_host(KeeperId one, KeeperId other) const override;

  const RunOptions& options_;
  Console& console_;
  RankSessions& sessions_;
  const Time began_ = os::now();
  const Message job_ = pack(options_);
  FrontDoor door_;
  std::optional<Pipe> messages_;      // from srun or ssh
  std::unique_ptr<Starter> starter_;  // before the loop, of which forked keepers must have no copy
  os::EventLoop loop_;
  KeepersDoor watchers_;
  QuestionsToKeepers questions_{options_.job.shape.nodes,
                                std::bind_front(&Front::ask_keeper, this)};
  std::optional<Wish> wish_;  // until it is answered
  Controller controller_;
  Switchboard switchboard_;
  std::optional<FrontStreams> streams_;
  Time streams_due_at_ = kNever;
  std::optional<SignalWatch> signals_;

  StartNotice start_notice_{options_};
  std::vector<Whereabouts> whereabouts_;             // by keeper
  std::vector<std::string> hosts_ = options_.hosts;  // likewise, as the user has named them
  std::string machine_zeros_report_;
  Time orphans_due_by_ = kNever;
  std::int32_t spares_told_of_ = options_.spares;
  std::optional<int> dismissed_with_;
  bool is_any_keeper_watched_ = false;
  std::set<KeeperId> sharers_;   // of a stopped job's commit
  std::set<KeeperId> removers_;  // of checkpoints, until they have hung up
  Time grace_ends_at_{};         // after the latest failure
};

}  // namespace sluice::launch
