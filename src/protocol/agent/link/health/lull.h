// For how long nothing has come from a link's peer, whether or not the link was waiting for it.
//
// Health counts a silence only while the peer owes something. But even an idle peer sends
// keep-alives, so a standing link that misses one asks, and is lost if that stays in vain.
//
// There are many such links. They ask gently at first, and share one rate after that, so they can
// miss the gap between two short faults. So they wait out a further fault after each that they hear
// of, and any congestion.
#pragma once

#include "protocol/agent/link/context.h"
#include "protocol/agent/link/health/silence.h"

namespace sluice::link {

class Lull {
 public:
  void on_word(Time now) { silence_.restart(now); }
  void on_own_pause(Duration length) { silence_.excuse(length); }
  // A machine that is in a short cut itself has not yet heard of the faults before it.
  void look_for_own_cut(const Context& context, Time now) {
    const Duration alone =
        now - std::max(context.isolation.last_contact(), context.own_faults.last_contact());
    if (alone > kShortestOutage && alone < context.silence_limit()) last_own_cut_ = now;
  }

  Time since() const { return silence_.since(); }  // kNever before the first handshake
  Time too_long_at(const Context& context) const {
    const Time counts_from =
        std::max(silence_.reaches(kKeepAliveInterval + kMoment), context.congestion.last_sign());
    return std::max(
        {counts_from + context.config.silence_limit.deadline(),
         std::max(context.outages.last_ended(), last_own_cut_) + context.silence_limit(),
         context.patient_until});
  }

 private:
  Silence silence_{SilenceLimit::kOff};
  Time last_own_cut_ = Time::min();
};

}  // namespace sluice::link
