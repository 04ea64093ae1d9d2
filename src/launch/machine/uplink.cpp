#include "launch/machine/uplink.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "launch/net/sockets.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// TCP repeats ever more seldom, so after a cut a new connection gets through sooner than the old.
constexpr Duration kCallAgainAfter = 5s;
constexpr Duration kPauseAfterError = 250ms;
constexpr std::size_t kRoundsOfFirstCalls = 4;

// The first calls are short, since the address may be the wrong one.
Duration time_for_call(std::size_t round) { return 1s * (2 + std::min<std::size_t>(round, 15)); }

}  // namespace

Uplink::Uplink(const Invitation& invitation, os::EventLoop& loop, Handler on_word)
    : invitation_(invitation),
      loop_(loop),
      on_word_(std::move(on_word)),
      own_address_(loopback_address()) {
  if (is_local_ || invitation.hosts.empty() || invitation.network == own_network()) {
    addresses_.push_back(with_port(loopback_address(), invitation.port));
    return;
  }
  for (const std::string& host : invitation.hosts)
    addresses_.push_back(resolve(host, invitation.port));
}

void Uplink::advance() {
  if (is_abandoned_) return;
  const Time now = os::now();
  if (now >= next_call_) call(now);
  if (now < next_pulse_) return;
  // The front cannot have been heard during a pause of our own.
  if (now - next_pulse_ > kPulseInterval)
    heard_at_ = std::min(now, heard_at_ + (now - next_pulse_));
  next_pulse_ = now + kPulseInterval;
  line_.send_pulse(pulse());
}

Message Uplink::pulse() const {
  return {{Line::kKeeperKey, invitation_.keeper}, {Line::kStampKey, (os::now() - Time{}).count()}};
}

void Uplink::call(Time now) try {
  hang_up();
  const std::size_t round = calls_in_vain_ / addresses_.size();
  if (!was_answered_ && !is_local_ && round == kRoundsOfFirstCalls) {
    throw LaunchError(fmt::format(
        "{} cannot reach the job's front at {}, port {} ({}); choose with --interface and "
        "--first-port",
        os::host_name(), fmt::join(invitation_.hosts, " or "), invitation_.port, trouble_));
  }
  if (calls_in_vain_++ > 0)
    std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
  next_call_ = is_local_ ? kNever : now + time_for_call(round);
  os::FileDescriptor socket =
      is_local_ ? connect_to_name(invitation_.socket_name) : start_connecting(addresses_.front());
  os::checked(socket.get(), "connecting");
  connection_.emplace(loop_, std::move(socket), SecureConnection::Role::kCaller, invitation_.key(),
                      SecureConnection::Handlers{[this](const Message& frame) { on_frame(frame); },
                                                 [this](const SecureConnection::Closure& closure) {
                                                   on_call_failed(closure.error, closure.reason);
                                                 }});
  connection_->send(pulse());
  line_.attach(*connection_);
} catch (const std::system_error& error) {
  on_call_failed(error.code().value(), error.code().message());
}

void Uplink::hang_up() {
  line_.detach();
  connection_.reset();
}

void Uplink::abandon() {
  is_abandoned_ = true;
  hang_up();
}

void Uplink::on_frame(const Message& frame) {
  if (!std::exchange(was_answered_, true) && !is_local_)
    own_address_ = local_address(connection_->socket());
  addresses_.resize(1);
  calls_in_vain_ = 0;
  heard_at_ = os::now();
  refused_since_ = kNever;
  if (!is_local_) next_call_ = heard_at_ + kCallAgainAfter;
  if (frame.contains(Line::kStampKey)) {
    lease_.on_stamp_returned(Time{} + Duration(frame.at(Line::kStampKey).get<Duration::rep>()));
  }
  line_.on_frame(frame, on_word_);
}

void Uplink::on_call_failed(int error, const std::string& reason) {
  hang_up();
  trouble_ = reason;
  refused_since_ = error == ECONNREFUSED ? std::min(refused_since_, os::now()) : kNever;
  next_call_ = os::now() + (is_local_ ? kPauseAfterError / 10 : kPauseAfterError);
}

// A firewall may refuse calls too, and a short fault must be only delay.
bool Uplink::has_front_died() const {
  return refused_since_ != kNever && !connection_ &&
         (is_local_ || os::now() - refused_since_ > kDefaultSilenceLimit);
}

}  // namespace sluice::launch
