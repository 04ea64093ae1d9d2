#include "launch/join/check_in.h"

#include <fmt/format.h>

#include "base/quantity.h"
#include "launch/net/sockets.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMostCalls = 12;  // so one is given up after 6 s or more

}  // namespace

void fail_if_silent(Machine& machine, NodeId peer, Time last_heard, Time now) {
  // A cut looks longer than it was by up to two intervals at each end.
  const Duration limit = machine.config().job.silence_limit.deadline();
  if (now - last_heard <= limit + 4 * kInterval) return;
  machine.fail(
      fmt::format("machine {} ({}) has been silent for more than {} while the links came up", peer,
                  machine.config().host_names.at(peer), format_duration(limit)),
      kExitFailure, now);
}

GuestCheckIn::GuestCheckIn(const Applicant& guest, os::EventLoop& loop, Time first)
    : loop_(loop),
      machine_zero_(guest.join_address),
      key_(guest.key),
      message_({{kCheckInKey, guest.application.attempt}}),
      next_(first),
      last_heard_(first) {}

void GuestCheckIn::advance(Machine& machine, Time now) {
  if (failure_) return machine.fail(failure_->cause, failure_->exit_code, now);
  if (!machine.has_all_links()) fail_if_silent(machine, 0, last_heard_, now);
  if (now < next_) return;
  next_ = now + kInterval;
  // TCP repeats ever more seldom, and would miss the end of a cut. So a call that has fallen silent
  // gets fresh ones beside it.
  SecureConnection* const call = std::exchange(answered_, nullptr);
  if (!call) return dial();
  calls_.remove_if([&](const auto& each) { return &*each != call; });
  call->send(message_);
}

void GuestCheckIn::dial() {
  if (calls_.size() == kMostCalls) calls_.pop_front();
  std::optional<SecureConnection>& call = calls_.emplace_back();
  const auto on_answer = [this, &call](const Message& answer) {
    if (answer.contains(kRefusalKey))
      failure_ = {.exit_code = answer.at(kFailureCodeKey), .cause = answer.at(kRefusalKey)};
    last_heard_ = os::now();
    answered_ = &*call;
  };
  try {
    call.emplace(loop_, start_connecting(machine_zero_), SecureConnection::Role::kCaller, key_,
                 SecureConnection::Handlers{on_answer, [](const SecureConnection::Closure&) {}});
    call->send(message_);
  } catch (const std::system_error&) {  // one more way to go unanswered
    calls_.pop_back();
  }
}

}  // namespace sluice::launch
