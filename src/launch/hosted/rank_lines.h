// An agent's sockets to ranks that are not its children. pmi/meeting.h has what is said on them.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "launch/process/pipe.h"
#include "os/event_loop.h"
#include "protocol/common/job_shape.h"

namespace sluice::launch {

// These ranks cannot inherit the shared memory from the agent, and it cannot wait for their exits.
// So each calls a local socket, on which it is handed the descriptors, and whose closing shows that
// the rank has gone.
//
// A launcher can kill the ranks but not their agent, which would stay for ever if it were stopped.
// So they alone hold one end of a pipe, the tether. When it closes the kernel sends us SIGCONT.
//
// The agent's main thread publishes socket_name() through the launcher, and then calls gather(),
// which blocks. Once the agent exists it calls welcome(), and say_farewell() when the job is over.
class RankLines {
 public:
  RankLines(const JobShape& shape, NodeId self);

  const std::string& socket_name() const { return name_; }
  const os::FileDescriptor& tether() const { return tether_.reader; }

  // Waits for all the machine's ranks, and then stops listening. Throws LaunchError.
  void gather(Duration timeout);
  std::vector<pid_t> pids() const;  // in order; 0 for one that our PID namespace does not have
  // A launcher may have bound each rank to a core, and we inherited the first one's.
  void share_their_cores() const;
  // Lets the ranks go on. The handler runs once for each, when it has finalized or died.
  void welcome(std::vector<int> descriptors, os::EventLoop& loop,
               const std::function<void(RankId, bool has_died)>& on_left);

  bool all_have_left() const { return left_ == count_; }
  bool would_sigterm_kill_any() const;
  void signal_the_rest(int signal) const;  // apart from those that are writing a core dump
  void say_farewell(char word) const;

 private:
  struct Line {
    os::FileDescriptor socket;
    pid_t pid = 0;
    os::FileDescriptor
        process;  // a rank's children may keep its socket open after its pid is reused
    // MPICH's mpiexec looks for dead ranks when these close, and then kills the rest at once.
    std::vector<os::FileDescriptor> output_streams;
    bool has_left = false;
  };
  void admit(os::FileDescriptor socket, Time deadline);

  const RankId first_;
  const std::int32_t count_;
  const std::string name_;
  os::FileDescriptor listener_;
  Pipe tether_;
  std::map<RankId, Line> lines_;
  std::int32_t left_ = 0;
};

}  // namespace sluice::launch
