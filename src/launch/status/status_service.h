// All that lets people see into a running job from one of its machines: the answers to `sluice
// status`, and at machine 0 the metrics and the notices of a slow start and of a deadlock.
#pragma once

#include "agent/agent.h"
#include "launch/net/door.h"
#include "launch/start_notice.h"
#include "launch/status/metrics.h"
#include "launch/status/stacks/stacks.h"
#include "launch/status/status_socket.h"
#include "launch/status/watchers.h"

namespace sluice::launch {

// The supervisor makes one after its agent, and calls turn() after each turn of the agent, on the
// same thread. The options, the machine and the loop must outlive it, and the Speaker must not
// block.
//
// It opens this machine's own socket for `sluice status`. Most requests cannot be answered at once,
// because the other machines have to be asked. They wait here, and a later turn() answers them all.
class StatusService {
 public:
  using Speaker = std::function<void(const std::string& line)>;

  StatusService(const RunOptions& options, Speaker say, Agent& agent, os::EventLoop& loop);

  // For a request at any door, such as the join's. The door must exist for as long as turn() is
  // called.
  void on_request(Door& door, Door::Caller caller, const Message& request);
  // A later turn() says whether every machine has answered a poll that began after this call.
  using WholenessHandler = std::function<void(bool is_whole)>;
  void ask_whether_whole(WholenessHandler handler) {
    await_next_poll_.push_back(std::move(handler));
  }
  void turn();
  void set_spares_left(std::int32_t count) { spares_left_ = count; }
  // It returns the refusal, if any.
  using WishHandler = std::function<std::string(const Wish&)>;
  void pass_wishes_to(WishHandler handler) { on_wish_ = std::move(handler); }
  Watchers& watchers() { return watchers_; }

  Report report_so_far() const;  // without measurements
  Measurements measurements() const;
  // From now on, turn() calls the handler once a second.
  using FiguresHandler = std::function<void(const Report&)>;
  void pass_figures_to(FiguresHandler handler) { on_figures_ = std::move(handler); }

 private:
  struct Request {
    Door* door;
    Door::Caller caller;
    StatusDetail detail;
  };

  Json status_from(const JobSnapshot& snapshot, StatusDetail detail) const;
  Report figures_so_far() const;  // without the long lists
  Json status_without_poll() const;
  void answer(const Request& request, Json status) const;
  void answer_from(const JobSnapshot& snapshot);
  void tell_whether_whole(const JobSnapshot* snapshot);
  void announce_awaited_links();
  void announce_deadlock(const JobSnapshot& snapshot);

  const RunOptions& options_;
  const Speaker say_;
  Machine& machine_;
  const NodeId self_;
  const std::string job_id_;
  const Time began_;
  std::int32_t spares_left_ = options_.spares_left;
  StartNotice start_notice_{options_};
  std::optional<Door> local_door_;
  std::optional<MetricsServer> metrics_;
  Watchers watchers_;
  std::vector<Request> waiting_;
  StackCollector stacks_;
  std::uint64_t stacks_request_ = 0;  // while a caller waits for them
  Time stacks_due_by_{};
  Time polls_again_at_ = kNever;
  std::vector<WholenessHandler> await_next_poll_;
  std::vector<WholenessHandler> await_this_poll_;
  bool has_announced_deadlock_ = false;
  WishHandler on_wish_ = [](const Wish&) { return "ask on another machine of the job"; };
  FiguresHandler on_figures_;
  Time figures_due_{};
};

}  // namespace sluice::launch
