#include "launch/node/node_service.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

class AgentService : public NodeService {
 public:
  AgentService(AgentSetup setup, os::EventLoop& loop) : agent_(std::move(setup), loop) {}

  RankInheritance prepare(RankId rank) override {
    return {.environment = agent_.environment(rank), .descriptors = agent_.inherited_descriptors()};
  }
  void on_rank_started(RankId rank, pid_t child) override { agent_.on_rank_started(rank, child); }
  void on_rank_exited(RankId rank, int wait_status) override {
    agent_.on_rank_exited(rank, wait_status);
  }
  void declare_failure(const std::string& what, int exit_code, Blame blame) override {
    agent_.machine().fail(what, exit_code, os::now(), blame);
  }
  void turn(Time deadline) override { agent_.turn(deadline); }

  bool has_started() override { return agent_.has_started(); }
  void request_stop(const StopRequests& own) override { agent_.machine().request_stop(own); }
  const std::optional<StopRequests>& stop_requests() override {
    return agent_.machine().stop_requests();
  }
  void hold_end_for_output() override { agent_.machine().hold_end_for_output(); }
  void on_output_settled(bool is_whole) override { agent_.machine().on_output_settled(is_whole); }
  std::optional<NodeId> machine_that_lost_output() override {
    return agent_.machine().machine_that_lost_output();
  }
  bool watches_heartbeats() override { return agent_.has_started() && !agent_.has_finalized(); }
  pid_t wrapped_program(RankId rank) override { return agent_.wrapped_program(rank); }
  std::optional<JobFailure> find_unfinished_program() override {
    return agent_.find_unfinished_program();
  }
  void expect_lost_filters() override { agent_.expect_lost_filters(); }
  bool has_lost_a_filter() override { return agent_.has_lost_a_filter(); }
  bool has_any_rank_expected_sigterm() override { return agent_.has_any_rank_expected_sigterm(); }
  bool has_entered_init(RankId rank) override { return agent_.has_entered_init(rank); }
  const std::optional<JobFailure>& failure() override { return agent_.machine().failure(); }
  bool claim_announcement() override { return agent_.claim_announcement(); }
  std::optional<int> exit_code() override { return agent_.machine().exit_code(); }
  Agent* agent() override { return &agent_; }

 private:
  Agent agent_;
};

}  // namespace

std::unique_ptr<NodeService> make_agent_service(AgentSetup setup, os::EventLoop& loop) {
  return std::make_unique<AgentService>(std::move(setup), loop);
}

}  // namespace sluice::launch
