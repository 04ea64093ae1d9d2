#include "rank/hosted/agent_line.h"

#include <poll.h>
#include <sys/socket.h>
#include <sysexits.h>

#include <csignal>
#include <thread>

#include "pmi/meeting.h"

namespace sluice {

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
