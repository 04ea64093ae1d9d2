#include "protocol/rank/channel/receiving/pool_demand.h"

#include <algorithm>

namespace sluice {

void PoolDemand::begin_shortage(std::uint64_t slots_in_use) {
  if (is_short()) return;
  const Time now = port_.now();
  const bool continues_burst = catch_up_ends_ && now < *catch_up_ends_;
  delay_ = continues_burst ? *catch_up_ends_ - now : Duration();
  if (!continues_burst) burst_slots_ = slots_in_use;
  shortage_slots_ = slots_in_use;
  short_since_ = now;
  senders_waited_ = false;
  catch_up_ends_.reset();
}

void PoolDemand::end_shortage() {
  constexpr int kSlack = 2;  // senders may be slower now, with the receiver busy beside them
  const Time now = port_.now();
  if (senders_waited_) delay_ += kSlack * (now - *short_since_);
  if (delay_ > Duration()) catch_up_ends_ = now + delay_;
  short_since_.reset();
}

void PoolDemand::restart_shortage(std::uint64_t slots_in_use) {
  shortage_slots_ = slots_in_use;
  short_since_ = port_.now();
}

void PoolDemand::count(std::uint64_t slots) {
  if (catch_up_ends_ && port_.now() >= *catch_up_ends_) return catch_up_ends_.reset();
  shortage_slots_ += slots;
  burst_slots_ += slots;
  peak_slots_ = std::max(peak_slots_, burst_slots_);
}

void PoolDemand::on_collective() {
  burst_slots_ = shortage_slots_;
  delay_ = {};
  senders_waited_ = false;  // the packet that ends their shortage may still be on its way
  catch_up_ends_.reset();
}

std::uint64_t PoolDemand::peak_slots(std::uint64_t still_waiting) const {
  return std::max(peak_slots_, burst_slots_ + still_waiting);
}

}  // namespace sluice
