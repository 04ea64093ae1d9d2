#include "protocol/agent/link/health/hindsight.h"

#include "base/mark.h"

namespace sluice::link {

Duration Hindsight::explained(Time now) const {
  const Isolation::Totals totals = context_.isolation.totals(now);
  if (context_.isolation.is_for_parent_to_judge()) return totals.all - isolation_then_.all;
  return std::max(totals.brief - isolation_then_.brief, Duration{});
}

void Hindsight::look_back(Time silent_since, Duration overdue, Time now) {
  // A machine that asks seldom does not know when the path came back.
  if (case_ || overdue < Duration{} || context_.congestion.calls_for_thrift(now)) return;
  const Duration excess = overdue - explained(now);
  const bool is_ours = excess >= Duration{};
  if (!is_ours) SLUICE_MARK("link: a long silence may have been two faults");
  if (!is_ours && !context_.isolation.is_for_parent_to_judge()) return;
  case_ = {silent_since, now - silent_since, excess, is_ours ? now : now + kParentsVerdictTakes,
           context_.congestion.last_sign()};
  ++context_.links_judging;
}

// Dials are too few, and too often lost, to time a fault on a congested network. Even elsewhere
// they take several round trips to find that it has ended.
void Hindsight::decide(bool by_datagram, Duration round_trip, Time now) {
  if (now < wants_answer_from()) return;
  const Time last_sign = std::max(context_.congestion.last_deep_queue(),
                                  by_datagram ? Time::min() : case_->last_sign_of_congestion);
  if (last_sign + kRoundTripLifetime >= case_->silent_since) {
    if (!by_datagram && now < case_->decided_from + kMoment) return;  // a pong may yet come
    SLUICE_MARK("link: congestion may have drawn a silence out");
  } else if (case_->excess >= round_trip * (by_datagram ? 1 : 6)) {
    fatal_silence_ = case_->length;
  }
  if (!fatal_silence_) close();
}

void Hindsight::close() {
  if (std::exchange(case_, std::nullopt)) SLUICE_CHECK(--context_.links_judging >= 0);
}

}  // namespace sluice::link
