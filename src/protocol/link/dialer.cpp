#include "protocol/link/dialer.h"

#include "base/mark.h"

namespace sluice::link {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDialInterval = 250ms;
constexpr Duration kPatienceOnceConnected = 750ms;
constexpr Duration kGiveWay = 20ms;
constexpr Duration kPatienceWithPeersDial = 100ms;
constexpr Duration kPatienceAtFirstContact = 1s;  // a starting job's machines are very busy
constexpr Duration kRestAfterSuccess = 5ms;  // a wire that breaks every connection is no busy loop
constexpr std::size_t kMaxAttempts = 6;

}  // namespace

Time Dialer::next_dial(Time urgent_from) const {
  if (attempts_.empty() || attempts_.back()->stage == Connection::Stage::kDialing) {
    return not_before_;
  }
  // The peer's kernel has answered, so the peer is slow or stopped. More dials only fill its
  // backlog.
  return std::clamp(urgent_from, not_before_, not_before_ + kPatienceOnceConnected);
}

Connection& Dialer::dial(Time now) {
  if (attempts_.size() == kMaxAttempts) {
    // The oldest stays, so that even a very slow peer finishes one.
    SLUICE_MARK("link: dial given up for a fresh one");
    connections_.close(*attempts_[1]);
    attempts_.erase(attempts_.begin() + 1);
  }
  Connection& attempt = connections_.dial(peer_, now);
  attempt.transcript.hello.to = peer_;
  attempt.transcript.hello.generation = ++generation_;
  attempts_.push_back(&attempt);
  not_before_ = now + kDialInterval;
  return attempt;
}

void Dialer::give_way(Time now) {
  if (gives_way_) not_before_ = std::max(not_before_, now + kGiveWay);
}

bool Dialer::on_hello(const Greeting& hello, bool is_first_contact, Time now) {
  if (hello.generation <= peer_generation_) return false;
  peer_generation_ = hello.generation;
  generation_ = std::max(generation_, hello.generation);
  const Duration patience = is_first_contact ? kPatienceAtFirstContact : kPatienceWithPeersDial;
  not_before_ = std::max(not_before_, now + patience);
  return true;
}

void Dialer::stop(Time now) {
  for (Connection* attempt : attempts_) {
    if (attempt->stage == Connection::Stage::kDialing) {
      attempt->link =
          nullptr;  // it says hello before it hangs up, or it would pass for a port scan
    } else {
      connections_.close(*attempt);
    }
  }
  attempts_.clear();
  not_before_ = now + kRestAfterSuccess;
}

}  // namespace sluice::link
