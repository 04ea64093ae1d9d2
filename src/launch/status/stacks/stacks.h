// `sluice status --stacks`. Unwinding takes time and reads what a program may have damaged, so each
// agent leaves it to a process of its own. That prints its ranks, grouped by their stacks.
#pragma once

#include <deque>

#include "agent/agent.h"
#include "launch/report/report.h"
#include "os/event_loop.h"
#include "os/file_descriptor.h"
#include "protocol/agent/status/job_snapshot.h"

namespace sluice::launch {

inline constexpr const char* kStacksCommand = "internal-stacks";

// That process. The arguments are the ranks' process ids, with 0 for one that is not known.
void print_stacks(const std::vector<std::string>& arguments);

// In an agent.
class StackCollector {
 public:
  StackCollector(Agent& agent, os::EventLoop& loop) : agent_(agent), loop_(loop) {}
  ~StackCollector();

  // The first call with a number has the stacks read, and a later one returns them.
  std::optional<std::string> stacks(std::uint64_t request, const std::vector<std::int32_t>& pids);
  void turn();

 private:
  void start(const std::vector<std::int32_t>& pids);
  void read();

  Agent& agent_;
  os::EventLoop& loop_;
  std::deque<std::uint64_t> requests_;  // the latest
  pid_t child_ = 0;
  Time kill_at_ = kNever;
  os::FileDescriptor pipe_;  // while it prints
  std::string text_;
};

// The whole job's groups, each {count, ranks, frames, problem}, the largest first.
Json group_stacks(const JobSnapshot& snapshot, const Report& report);
std::string describe_stacks(const Json& groups);

}  // namespace sluice::launch
