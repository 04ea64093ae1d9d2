// One run of the program on one machine, as its keeper sees it.
#pragma once

#include "agent/agent.h"
#include "launch/control/line.h"
#include "launch/machine/fuse.h"
#include "launch/output/console.h"
#include "launch/process/descendants.h"
#include "launch/process/rank_sessions.h"
#include "launch/process/signals.h"
#include "os/clock.h"

namespace sluice::launch {

JobFailure end_of_lease(const RunOptions& options, NodeId machine);

// Making one forks the agent, which normally starts and ends the ranks by itself. This passes its
// words on to the front, and ends the ranks if the agent is killed, stopped or late.
//
// Call advance() after each turn of the loop, which must not sleep beyond deadline().
class Attempt {
 public:
  // For kLines and kReport, and for kAccount without a body whenever account() has changed.
  using Listener = std::function<void(Word, const Message& body)>;
  // It obeys the signals that the last attempt owes to this one.
  Attempt(const RunOptions& options, AgentSetup setup, Console& console, RankSessions& sessions,
          os::EventLoop& loop, Time lease_end, const std::set<int>& owed_signals,
          Listener to_front);

  // After this time another attempt may begin, so no rank outlives it, whatever becomes of us. It
  // is kNever if there is no lease.
  void renew_lease(Time end);

  // For a failure that the controller has told of, or that the keeper has found.
  void declare(const JobFailure& failure);
  void pass_on(int signal);
  void obey(int signal);  // the controller's
  void leave(Leave why);
  void stop(const StopRequests& why) { to_agent_.send(Word::kStop, why); }
  // For a SIGUSR1 or SIGUSR2 that a scheduler may have sent to the agent too.
  void relay_user_signal(int signal);
  void tell_of_spares(std::int32_t left);
  void kill_within(Duration time);
  void on_child_exited(const EndedChild& child);
  void on_child_stopped_or_continued(pid_t child, bool is_stopped);

  // Has a value once no process of the attempt is left. `now` is from before the last look at
  // the children, since we may have been paused ourselves while the agent was continued.
  std::optional<Outcome> advance(Time now);
  Time deadline() const;
  const RanksAccount& account() const { return account_; }  // without an outcome
  bool has_agent_ended() const { return has_agent_ended_; }
  bool has_finished() const { return has_agent_ended_ && !has_failed(); }
  bool has_failed() const { return outcome_.kind == Outcome::Kind::kFailed; }

 private:
  void on_frame(const Message& frame);
  void on_agents_account(RanksAccount account);
  void note_failure(const JobFailure& failure);
  void note_user_signal(int signal);  // the controller hears if the agent cannot act on it
  void blame_agent(const std::string& what);
  void kill_what_is_left();

  const RunOptions& options_;
  const NodeId machine_;
  const Time began_ = os::now();
  RankSessions& sessions_;
  const Listener to_front_;
  Time lease_end_;
  std::optional<Fuse> fuse_;  // first, so that it does not count among the descendants
  Descendants descendants_;
  pid_t agent_ = 0;
  std::optional<int> agents_status_;
  std::optional<SecureConnection> connection_;
  Line to_agent_;
  bool has_agent_spoken_ = false;
  bool has_agent_ended_ = false;  // in good order
  RanksAccount account_{.attempt = options_.attempt};
  Outcome outcome_;
  Time tell_agent_at_ = kNever;
  Time stopped_until_ = kNever;  // so long, that is only delay
  Time stopped_at_ = kNever;
  std::map<int, Time> signalled_at_;
  std::set<int> missed_signals_;
  Time kill_at_ = kNever;
  bool is_killing_ = false;
};

}  // namespace sluice::launch
