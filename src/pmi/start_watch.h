// A process has no heartbeat until MPI_Init is nearly over, and another launcher does not mind if
// it stops or ends. So those who wait for it on its host look at its state in /proc. One that is
// only slow is left alone.
#pragma once

#include <sys/types.h>

#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "protocol/common/liveness.h"

namespace sluice::pmi {

SilenceLimit silence_limit();  // as SLUICE_SILENCE_LIMIT says; a bad value is the agent's to report

struct ProcessLost : std::runtime_error {
  using runtime_error::runtime_error;
};

class StartWatch {
 public:
  // The launcher's process on this host, whose children are the ranks. 0 if it is hidden from us.
  // Its tasks may also have an outer launcher's variables, so we must be told which is their own.
  StartWatch(pid_t launcher, const char* rank_variable)
      : launcher_(launcher), rank_variable_(rank_variable) {}

  void expect_all_tasks();  // once the launcher has answered, and so has started them
  void add_agent(pid_t agent, NodeId node);
  // For an agent, whose rank may end before the first look. Pass -1 once the socket is handed on.
  void watch_own_rank(int rank, int socket);
  // A running agent leaves when its rank does. A stopped one cannot, and the launcher may miss it.
  void kill_stopped_agent() const;

  // As os::wait_for_input, but throws ProcessLost.
  bool wait_for_input(int fd, Time deadline);

 private:
  struct Stop {
    std::string switches;  // its counts of context switches, which move if it runs in between
    Time since;
  };

  Duration look();  // returns when to look again
  void look_for_ended(const std::vector<pid_t>& tasks);
  std::string name_of(pid_t process) const;  // empty if it is no part of the job

  pid_t launcher_;
  const char* rank_variable_;
  pid_t agent_ = 0;
  NodeId node_ = 0;
  int own_rank_ = 0;
  int own_ranks_socket_ = -1;
  std::ptrdiff_t expected_tasks_ = 0;
  Time lacking_since_ = kNever;
  std::map<pid_t, Stop> stops_;
  std::map<pid_t, std::string> names_;       // of the tasks that were alive at the last look
  std::map<std::string, Time> ended_since_;  // by name
};

}  // namespace sluice::pmi
