#include "rank/hosted/agent_line.h"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sysexits.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "os/clock.h"
#include "os/exit_status.h"
#include "os/local_socket.h"
#include "pmi/meeting.h"

namespace sluice {
namespace {

std::atomic<int> tether_number = -1;

// A child that kept the tether would hide the rank's death until the rank's wrapper had exited. It
// may wait long for a processor, so fork() returns only when it has said on these that it is rid of
// it. A debugger may hold it for ever.
constexpr Duration kLongestWaitForChild = std::chrono::seconds(10);
thread_local int parents_end = -1;
thread_local int childs_end = -1;

void before_fork() {
  int ends[2] = {-1, -1};
  if (os::is_marked_as_ours(tether_number.load()))
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends);
  parents_end = ends[0];
  childs_end = ends[1];
}

void wait_in_parent() {
  if (parents_end < 0) return;
  const int error = errno;
  close(childs_end);
  os::wait_for_input(parents_end, os::now() + kLongestWaitForChild);
  close(parents_end);
  errno = error;
}

void close_tether_in_child() {
  if (const int tether = tether_number.exchange(-1); os::is_marked_as_ours(tether)) close(tether);
  if (parents_end < 0) return;
  shutdown(childs_end, SHUT_WR);  // another thread's child may have a copy
  close(childs_end);
  close(parents_end);
}

}  // namespace

AgentLine::AgentLine(os::FileDescriptor socket, os::FileDescriptor tether, pid_t agent,
                     std::unique_ptr<GuardCommand> guard)
    : socket_(std::move(socket)),
      tether_(std::move(tether)),
      agent_(agent),
      guard_(std::move(guard)) {
  if (!guard_) return;  // no wrapper could hide this rank's death
  tether_number.store(tether_.number());
  pthread_atfork(before_fork, wait_in_parent, close_tether_in_child);
}

std::optional<char> AgentLine::last_word() const {
  char word = 0;
  const ssize_t bytes = recv(descriptor(), &word, 1, MSG_PEEK | MSG_DONTWAIT);
  // A line that the program has closed says nothing about the agent.
  if (bytes < 0 && (errno == EAGAIN || errno == EBADF)) return std::nullopt;
  return word;
}

AgentLine::State AgentLine::state() const {
  const std::optional<char> word = last_word();
  if (!word) return State::kOpen;
  return *word == pmi::kFarewell || code_if_cut_short() != 0 ? State::kFinished : State::kBroken;
}

int AgentLine::code_if_cut_short() const {
  constexpr int kAsTimeoutHasIt = 124;
  const std::optional<char> word = last_word();
  if (word == pmi::kFarewellAtTimeLimit) return kAsTimeoutHasIt;
  if (word == pmi::kFarewellAtStop) return os::exit_code_for_signal(SIGTERM);
  return word == pmi::kFarewellInShutdown ? EX_TEMPFAIL : 0;
}

void AgentLine::kill_agent() const {
  // While the line is open, the pid is still the agent's own.
  if (agent_ > 0 && descriptor() >= 0 && state() == State::kOpen) kill(agent_, SIGKILL);
  if (guard_) guard_->run_once();
}

AgentLine::State AgentLine::take_leave(Duration timeout) const {
  if (state() == State::kBroken) std::this_thread::sleep_for(timeout);
  shutdown(descriptor(), SHUT_WR);
  pollfd hang_up{.fd = descriptor()};
  poll(&hang_up, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  return state();
}

}  // namespace sluice
