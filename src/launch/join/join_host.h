// The join as machine 0 sees it.
#pragma once

#include "launch/join/join.h"
#include "launch/net/door.h"

namespace sluice::launch {

// Making one opens the join's port. Call gather() once, which runs the loop until the join is over.
// The options and the loop must outlive this object, and all of it runs on the loop's thread.
//
// Each machine has a seat, which it takes by applying. It gives the seat up if it hangs up before
// the roster is sent, or is silent when another asks for it. So a machine may be restarted until
// then.
//
// Keep this object for the whole job, while the agent runs the same loop. It then repeats the
// roster to a machine whose first copy was lost, turns away those that come too late, and keeps
// another job from taking the port.
class JoinHost {
 public:
  JoinHost(const RunOptions& options, os::EventLoop& loop);

  std::uint16_t port() const { return door_.port(); }

  // Waits for all machines. Throws LaunchError, having told those that came, if some do not.
  AgentSetup gather();

  // Last of all, for guests that have checkpoints to remove; see success.h. It runs the loop.
  void confirm_success();

  // `sluice status --join` calls at the same port.
  using StatusHandler = std::function<void(Door&, Door::Caller, const Message&)>;
  void pass_status_requests_to(StatusHandler handler) { on_status_ = std::move(handler); }

  // Finds out afresh whether the job runs on with all of its machines, and calls back later.
  // Without this, whoever comes too late is told to call again.
  using WholenessCheck = std::function<void(std::function<void(bool is_whole)>)>;
  void check_wholeness_with(WholenessCheck check) { ask_whether_whole_ = std::move(check); }

 private:
  struct Seat {
    Application application;
    std::string host;
    Door::Caller caller = 0;
    std::set<std::string> outlasted;  // attempts for whose sake it has answered a roll call
  };
  struct RollCall {
    std::string rival;  // the attempt that wants the seat
    Time due;
  };
  struct Disagreement {
    std::string line;
    Time ends_join_at;
  };
  struct CheckIn {
    NodeId node = 0;
    Time last_heard;
    Door::Caller caller = 0;
  };

  void open_port_for_links();
  void on_check_in(Door::Caller caller, const Message& message);
  void look_for_silent_guests(Machine& machine, Time now);
  [[noreturn]] void fail_join(const std::string& line);
  void on_application(Door::Caller caller, const Application& application);
  void on_latecomer(Door::Caller caller);
  void on_rival(Door::Caller caller, const Application& rival, Seat& seat);
  void on_roll_call_answered(Door::Caller caller);
  Time next_roll_call_due() const;
  void unseat_the_silent();
  void unseat(NodeId node);
  void on_status_request(Door::Caller caller, const Message& request);
  std::vector<NodeId> missing_machines() const;
  void on_closed(Door::Caller caller);
  std::optional<std::string> reason_to_refuse(const Application& application);
  void answer(Door::Caller caller, const Message& message);
  Message outcome_for(NodeId node) const;
  void answer_everyone(const Message& message);
  JoinRoster make_roster();
  Time deadline() const;
  std::string failure_line() const;

  const RunOptions& options_;
  os::EventLoop& loop_;
  Applicant own_;
  const Time timeout_at_;
  std::map<NodeId, Seat> seats_;
  std::map<Door::Caller, NodeId> seat_of_;
  // Seated, but they may not know at which launch. A job must not begin with such a guest.
  std::set<NodeId> untold_;
  std::map<NodeId, RollCall> roll_calls_;
  std::map<NodeId, Disagreement> disagreements_;
  std::optional<NodeId> claimed_twice_;
  std::optional<Message> outcome_;            // the answer, once there is one
  std::optional<AddressBook> book_;           // if that is a roster
  std::map<std::string, CheckIn> check_ins_;  // by attempt; see check_in.h
  Time next_look_{};
  std::optional<Message> news_of_failure_;
  std::vector<Door::Caller> await_success_;
  StatusHandler on_status_;
  WholenessCheck ask_whether_whole_;
  Door door_;
};

// A line for the user, if the two were not started for the same job.
std::optional<std::string> disagreement(const Application& ours, const Application& theirs);

// "machine 3", or "machines 1-4, 7 and 12 more"
std::string name_machines(const std::vector<NodeId>& sorted);

}  // namespace sluice::launch
