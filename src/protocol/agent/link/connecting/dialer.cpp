#include "protocol/agent/link/connecting/dialer.h"

#include "base/mark.h"

namespace sluice::link {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDialInterval = 250ms;
constexpr Duration kUnhurriedDialInterval = 1s;
constexpr Duration kTrialInterval = 20ms;        // on one link
constexpr Duration kMachineTrialInterval = 5ms;  // on all links together
constexpr Duration kQuickHandshake = 1500ms;  // generous, since the first is made by busy machines
constexpr Duration kSlowestAnswer = 3s;
constexpr Duration kHandshakeTimeout = 750ms;
constexpr Duration kGiveWay = 20ms;
constexpr Duration kPeersDialTimeout = 100ms;
constexpr Duration kFirstContactDelay = 1s;  // a starting job's machines are very busy
constexpr Duration kRestAfterSuccess = 5ms;  // a wire that breaks every connection is no busy loop
constexpr std::size_t kMaxAttempts = 6;

}  // namespace

Time TrialDialBudget::reserve(Time now, Time latest) {
  const Time turn = std::max(now + kTrialInterval, next_free_);
  if (turn >= latest) return kNever;
  next_free_ = turn + kMachineTrialInterval;
  return turn;
}

bool Dialer::is_unanswered() const {
  return !attempts_.empty() && attempts_.back()->stage == Connection::Stage::kDialing;
}

Time Dialer::next_dial(Time urgent_from) const {
  if (attempts_.empty()) return not_before_;
  if (is_unanswered()) return std::min(not_before_, next_trial_);
  // The peer's kernel has answered, so the peer is slow or stopped. More dials only fill its
  // backlog.
  return std::clamp(urgent_from, not_before_, not_before_ + kHandshakeTimeout);
}

Time Dialer::next_unhurried_dial() const {
  return attempts_.empty() ? std::max(not_before_, rested_at_) : kNever;
}

Connection& Dialer::dial(Time now) {
  rested_at_ = now + kUnhurriedDialInterval;
  if (trial_ && trial_->stage == Connection::Stage::kDialing) give_up(*trial_);
  const bool is_trial = now < not_before_;
  if (attempts_.empty()) dialing_since_ = now;
  if (attempts_.size() == kMaxAttempts) {
    // The oldest stays, so that even a very slow peer finishes one.
    SLUICE_MARK("link: dial given up for a fresh one");
    give_up(*attempts_[1]);
  }
  Connection& attempt = connections_.dial(peer_, now);
  attempt.transcript.hello.to = peer_;
  attempt.transcript.hello.generation = ++generation_;
  attempts_.push_back(&attempt);
  trial_ = is_trial ? &attempt : nullptr;
  if (!is_trial) not_before_ = now + kDialInterval;
  const bool looks_cut = path_is_quick_ || now - dialing_since_ >= kSlowestAnswer;
  next_trial_ = looks_cut ? budget_.reserve(now, not_before_) : kNever;
  return attempt;
}

void Dialer::forget(Connection& attempt) {
  std::erase(attempts_, &attempt);
  if (trial_ == &attempt) trial_ = nullptr;
}

void Dialer::give_up(Connection& attempt) {
  forget(attempt);
  connections_.close(attempt);
}

void Dialer::give_way(Time now) {
  if (gives_way_) not_before_ = std::max(not_before_, now + kGiveWay);
}

bool Dialer::on_hello(const Greeting& hello, bool is_first_contact, Time now) {
  if (hello.generation <= peer_generation_) return false;
  peer_generation_ = hello.generation;
  generation_ = std::max(generation_, hello.generation);
  const Duration timeout = is_first_contact ? kFirstContactDelay : kPeersDialTimeout;
  not_before_ = std::max(not_before_, now + timeout);
  return true;
}

void Dialer::on_handshake(Duration length) { path_is_quick_ |= length < kQuickHandshake; }

void Dialer::stop(Time now) {
  for (Connection* attempt : attempts_) {
    if (attempt->stage == Connection::Stage::kDialing) {
      // It says hello before it hangs up, or it would pass for a port scan.
      attempt->link = nullptr;
    } else {
      connections_.close(*attempt);
    }
  }
  attempts_.clear();
  trial_ = nullptr;
  not_before_ = rested_at_ = now + kRestAfterSuccess;
}

}  // namespace sluice::link
