// How much credit a machine leaves standing with its senders. More of it spares them the round trip
// of asking. But all of it may be on its way when a recovery begins, so it must drain quickly; and
// when a pool overflows, so it shrinks before then.
#pragma once

#include "protocol/fabric/credit_limits.h"

namespace sluice {

class Allowance {
 public:
  explicit Allowance(const CreditLimits& limits) : limits_(limits) {}

  void on_arrival(std::uint64_t bytes) { arrived_ += bytes; }

  // Measures the rate while data is coming, so a lull counts as no more than a short gap.
  void advance(Time now) {
    using namespace std::chrono_literals;
    constexpr Duration kLongestGap = 5ms;
    constexpr Duration kDrainTime = 20ms;
    // A shorter window would measure how fast full socket buffers are read, and not the network.
    constexpr Duration kWindow = 5 * kDrainTime;
    if (std::exchange(counted_, arrived_) == arrived_) return;
    busy_ += std::min(now - std::exchange(last_arrival_, now), kLongestGap);
    if (busy_ < kWindow) return;
    drains_in_time_ = std::max(arrived_ / (kWindow / kDrainTime), drains_in_time_ / 4 * 3);
    arrived_ = counted_ = 0;
    busy_ = {};
  }

  std::uint64_t standing_total(PoolPressure pressure) const {
    if (pressure != PoolPressure::kLow || drains_in_time_ < limits_.lent_total)
      return limits_.standing_total;
    return std::clamp(drains_in_time_ - limits_.lent_total, limits_.standing_total,
                      limits_.standing_ceiling);
  }

 private:
  const CreditLimits& limits_;
  Time last_arrival_{};
  Duration busy_{};
  std::uint64_t arrived_ = 0;
  std::uint64_t counted_ = 0;
  std::uint64_t drains_in_time_ = 0;  // bytes
};

}  // namespace sluice
