#include "launch/net/knock.h"

#include <netinet/tcp.h>

#include <tuple>
#include <utility>

#include "os/clock.h"
#include "protocol/job/survey.h"

namespace sluice::launch {
namespace {

Knock::Answer answer_to(int socket) {
  os::SocketAddress peer{};
  socklen_t length = sizeof peer;
  if (getpeername(socket, &peer.any, &length) == 0) return Knock::Answer::kOpen;
  int error = 0;
  length = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &length);
  // If we are late, the port's owner may have taken the call and dropped it.
  if (error == ECONNRESET || error == EPIPE) return Knock::Answer::kOpen;
  return error == ECONNREFUSED ? Knock::Answer::kRefused : Knock::Answer::kNone;
}

// Unlike a close, this works even if a forked child has the socket too.
void reset(int socket) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = connect(socket, &nowhere, sizeof nowhere);
}

}  // namespace

Knock::Knock(const Ways& ways) {
  for (const OwnCards::Way& way : ways) {
    os::FileDescriptor call(
        socket(way.to.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    // On a caller's socket, this holds the handshake's last segment back for 200 ms.
    const int on = 1;
    setsockopt(call.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &on, sizeof on);
    if (!set_out_on(call.get(), way)) continue;
    if (connect(call.get(), &way.to.any, way.to.length()) == 0 || errno == EINPROGRESS) {
      calls_.push_back(std::move(call));
    } else if (errno == ECONNREFUSED) {
      answer_ = Answer::kRefused;
    }
  }
  answer();
}

Knock::~Knock() { hang_up(); }

Knock::Answer Knock::answer() {
  for (os::FileDescriptor& call : calls_) {
    const Answer its = answer_to(call.get());
    if (its == Answer::kOpen) {
      hang_up();
      return answer_ = its;
    }
    if (its == Answer::kRefused) {
      answer_ = its;
      call = {};
    }
  }
  std::erase_if(calls_, [](const os::FileDescriptor& call) { return !call; });
  return answer_;
}

Time Knock::next_look() const { return calls_.empty() ? kNever : Knocks::next_look(); }

void Knock::hang_up() {
  for (const os::FileDescriptor& call : std::exchange(calls_, {})) reset(call.get());
}

Knocks::Knocks(std::int64_t round, const Targets& targets)
    : round_(round), ends_at_(os::now() + Survey::kTimeToKnock) {
  for (const auto& [keeper, ways] : targets) awaited_.emplace(keeper, ways);
}

std::optional<std::vector<std::int32_t>> Knocks::missed() {
  const bool is_time_up = os::now() >= ends_at_;  // first, in case we are paused
  std::vector<std::int32_t> missed;
  for (auto& [keeper, knock] : awaited_) {
    if (knock.answer() != Knock::Answer::kOpen) missed.push_back(keeper);
  }
  return missed.empty() || is_time_up ? std::optional(missed) : std::nullopt;
}

Time Knocks::next_look() { return os::now() + std::chrono::milliseconds(20); }

}  // namespace sluice::launch
