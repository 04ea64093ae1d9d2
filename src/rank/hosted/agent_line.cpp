#include "rank/hosted/agent_line.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "pmi/meeting.h"

namespace sluice {

AgentLine::State AgentLine::state() const {
  char last_word = 0;
  const ssize_t bytes = recv(descriptor(), &last_word, 1, MSG_PEEK | MSG_DONTWAIT);
  // A line that the program has closed says nothing about the agent.
  if (bytes < 0 && (errno == EAGAIN || errno == EBADF)) return State::kOpen;
  return last_word == pmi::kFarewell ? State::kFinished : State::kBroken;
}

void AgentLine::kill_agent() const {
  // While the line is open, the pid is still the agent's own.
  if (agent_ > 0 && descriptor() >= 0 && state() == State::kOpen) kill(agent_, SIGKILL);
}

AgentLine::State AgentLine::take_leave(Duration timeout) const {
  if (state() == State::kBroken) std::this_thread::sleep_for(timeout);
  shutdown(descriptor(), SHUT_WR);
  pollfd hang_up{.fd = descriptor()};
  poll(&hang_up, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  return state();
}

}  // namespace sluice
