// A link that is no longer needed rests: it closes its connection, and keeps only its numbering.
#include "base/mark.h"
#include "protocol/agent/link/link.h"

namespace sluice::link {

void Link::set_need(Need need, Time now) {
  if (need_ == Need::kForGood) return;
  need_ = need;
  last_used_ = now;
}

bool Link::needs_connection() const {
  return need_ >= Need::kForNow || watch_ == LinkWatch::kAlways || !is_delivered();
}

Time Link::rest_due() const {
  const bool is_done = need_ == Need::kOver && !needs_connection() && unacknowledged_bytes_ == 0;
  return is_done && !is_resting_ ? last_used_ + context_.config.rest_after : kNever;
}

void Link::rest(Time now) {
  SLUICE_MARK("link: rested");
  if (connection_) drop_connection(now);
  dialer_.stop(now);
  is_resting_ = true;
  --context_.links_awake;
}

void Link::wake() {
  is_resting_ = false;
  context_.counters.links = std::max(context_.counters.links, ++context_.links_awake);
}

}  // namespace sluice::link
